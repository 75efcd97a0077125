package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamNameErrorOmitsAPastedToken(t *testing.T) {
	err := ValidateStreamName("rtmp://host/live/news?token=SECRET")
	require.ErrorContains(t, err, "live/news")
	require.NotContains(t, err.Error(), "SECRET")
}
