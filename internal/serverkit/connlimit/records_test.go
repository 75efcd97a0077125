package connlimit

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialRecordIsReportedUntilItsLastByte(t *testing.T) {
	client, server := openConnection(t, openListener(t, New(100, 1000, nil), &tls.Config{}))
	for index, step := range []struct {
		data      []byte
		isPartial bool
	}{
		{[]byte{23, 3}, true},
		{[]byte{3, 1, 2}, true},
		{make([]byte, 257), true},
		{[]byte{0}, false},
		{[]byte{23, 3, 3, 0, 1, 0, 23, 3, 3, 0}, true},
		{[]byte{0, 23, 3, 3, 0, 1, 0}, false},
	} {
		_, err := client.Write(step.data)
		require.NoError(t, err)
		_, err = io.ReadFull(server.(*tls.Conn).NetConn(), step.data)
		require.NoError(t, err)
		require.Equal(t, step.isPartial, HasPartialRecord(server), "index=%d", index)
	}
}
