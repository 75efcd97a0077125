package client

import (
	"context"

	"github.com/covey-live/baton/protocol"
)

// GetStreamStatus is Client.GetStreamStatus on a connection of its own.
func GetStreamStatus(ctx context.Context, config Config, stream string) (status protocol.StreamStatus, err error) {
	err = runWithClient(config, func(c *Client) (err error) {
		status, err = c.GetStreamStatus(ctx, stream)
		return err
	})
	return status, err
}

// EndStream is Client.EndStream on a connection of its own.
func EndStream(ctx context.Context, config Config, stream string) error {
	return runWithClient(config, func(c *Client) error { return c.EndStream(ctx, stream) })
}

// DeleteStream is Client.DeleteStream on a connection of its own.
func DeleteStream(ctx context.Context, config Config, stream string) error {
	return runWithClient(config, func(c *Client) error { return c.DeleteStream(ctx, stream) })
}

// Call is Client.Call on a connection of its own.
func Call(ctx context.Context, config Config, method, path string, request, response any) error {
	return runWithClient(config, func(c *Client) error { return c.Call(ctx, method, path, request, response) })
}

func runWithClient(config Config, run func(*Client) error) error {
	c, err := New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	return run(c)
}
