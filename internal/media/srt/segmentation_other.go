//go:build !linux

package srt

func newSegmentControl([]byte, int) []byte { return nil }
