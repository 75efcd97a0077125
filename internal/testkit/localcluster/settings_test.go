package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

func TestChangedSettingsOmitEveryDefault(t *testing.T) {
	settings := config.DefaultNode()
	settings.MaxStreams, settings.Storage.BufferedIO = 7, true
	data, err := marshalChangedSettings(settings)
	require.NoError(t, err)
	require.YAMLEq(t, "{max_streams: 7, storage: {buffered_io: true}}", string(data))
}
