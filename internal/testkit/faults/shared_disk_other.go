//go:build !linux

package faults

import (
	"errors"
	"sync/atomic"
)

func mapInteger(string) (*atomic.Int64, error) { return nil, errors.ErrUnsupported }
