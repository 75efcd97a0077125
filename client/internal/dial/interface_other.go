//go:build !linux && !darwin && !windows

package dial

import (
	"errors"
	"fmt"
	"net"
	"runtime"
)

func bindToDevice(uintptr, *net.Interface, bool) error {
	return fmt.Errorf("bind a socket to an interface on %s: %w", runtime.GOOS, errors.ErrUnsupported)
}
