//go:build !linux

package storage

import (
	"errors"
	"math"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directIOFlag = 0

var platformDamageErrnos []syscall.Errno

func (osFileSystem) GetAllocatedBytes(path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (osFileSystem) CountSpareInodes(string) int64 { return math.MaxInt64 }

func (f osFile) SyncData() error          { return f.Sync() }
func (osFile) DropCachedPages() error     { return nil }
func (osFile) Allocate(_, _ int64) error  { return errors.ErrUnsupported }
func (osFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }

func requestHugePages([]byte) {}

func dropCachedRange(vfs.File, int64, int64) error { return nil }
