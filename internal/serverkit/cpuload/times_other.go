//go:build !linux

package cpuload

import "errors"

func readCPUTimes() (cpuTimes, error) { return cpuTimes{}, errors.ErrUnsupported }
