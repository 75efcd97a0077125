package dial

import (
	"context"
	"errors"
	"time"
)

// dialFunc opens a connection, and returns soon after ctx ends.
type dialFunc[T any] func(ctx context.Context) (T, error)

// raceDials runs dials concurrently, and returns the first connection or all errors. It closes the other connections.
func raceDials[T any](ctx context.Context, closeConnection func(T), dials ...dialFunc[T]) (winner T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		connection T
		err        error
	}
	results, hasWinner := make(chan result), false
	for _, dial := range dials {
		go func() {
			connection, err := dial(ctx)
			results <- result{connection, err}
		}()
	}
	for range dials {
		dialed := <-results
		switch {
		case dialed.err != nil:
			err = errors.Join(err, dialed.err)
		case hasWinner:
			closeConnection(dialed.connection)
		default:
			winner, hasWinner = dialed.connection, true
			cancel()
		}
	}
	if hasWinner {
		return winner, nil
	}
	return winner, err
}

// raceWithHeadStart is raceDials, but starts fallbacks only after headStart, or when preferred has failed.
func raceWithHeadStart[T any](ctx context.Context, closeConnection func(T), preferred dialFunc[T], headStart time.Duration, fallbacks ...dialFunc[T]) (T, error) {
	headStartCtx, endHeadStart := context.WithTimeout(ctx, headStart)
	defer endHeadStart()
	return raceDials(ctx, closeConnection, func(ctx context.Context) (T, error) {
		connection, err := preferred(ctx)
		if err != nil {
			endHeadStart()
		}
		return connection, err
	}, func(ctx context.Context) (none T, _ error) {
		select {
		case <-headStartCtx.Done():
			return raceDials(ctx, closeConnection, fallbacks...)
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
	})
}
