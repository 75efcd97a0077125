//go:build !linux

package srt

import "net"

func enableDestinationControl(*net.UDPConn) {}

func newSourceControl([]byte) []byte { return nil }
