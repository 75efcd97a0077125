//go:build !linux

package srt

import "syscall"

func disableAddressReuse(_, _ string, _ syscall.RawConn) error { return nil }
