//go:build !linux

package witnessfile

import "errors"

// Open always fails.
func Open(_, _ string) (*File, error) { return nil, errors.New("a restart witness requires Linux") }
