package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/covey-live/baton/protocol"
)

// GetStreamKey returns the key of stream, and creates one if there is none. The stream need not exist.
func GetStreamKey(ctx context.Context, config Config, stream string) (key protocol.StreamKey, err error) {
	err = protocol.ValidateStreamName(stream)
	if err == nil {
		err = Call(ctx, config, http.MethodPost, "/v1/streams/"+stream+"/key", nil, &key)
	}
	return key, err
}

// ResetStreamKey revokes the key of stream, disconnects its publisher, and returns the new key.
func ResetStreamKey(ctx context.Context, config Config, stream string) (key protocol.StreamKey, err error) {
	current, err := GetStreamKey(ctx, config, stream)
	if err == nil {
		err = Call(ctx, config, http.MethodPost, fmt.Sprintf("/v1/streams/%s/key/reset?generation=%d", stream, current.Generation), nil, &key)
	}
	return key, err
}
