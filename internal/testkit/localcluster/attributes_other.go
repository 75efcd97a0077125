//go:build !linux

package localcluster

import "syscall"

// NewChildAttributes returns the defaults: only Linux has a parent-death signal.
func NewChildAttributes() *syscall.SysProcAttr { return nil }

func setChildTimerSlack() error { return nil }
