//go:build !linux

package witnessfile

import "errors"

var errRequiresLinux = errors.New("a restart witness requires Linux")

// Open always fails.
func Open(_, _, _ string) (*File, error) { return nil, errRequiresLinux }

// CheckPersistence always fails.
func (*File) CheckPersistence() error { return errRequiresLinux }
