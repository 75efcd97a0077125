//go:build !linux

package packetnet

import (
	"errors"
	"os"
)

func createNamespace() (*os.File, error)          { return nil, errors.ErrUnsupported }
func runInNamespace(*os.File, func() error) error { return errors.ErrUnsupported }
func openDeviceQueue(string, bool) (*os.File, error)    { return nil, errors.ErrUnsupported }
