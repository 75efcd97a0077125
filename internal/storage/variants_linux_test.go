package storage

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// synchronousFS replaces fdatasync with O_DSYNC.
type synchronousFS struct{ osFileSystem }

type synchronousFile struct{ osFile }

func (synchronousFS) OpenWritable(path string, _ bool) (writableFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	return synchronousFile{osFile{file}}, err
}

func (synchronousFile) SyncData() error { return nil }

func BenchmarkWriteVariants(b *testing.B) {
	for _, isSaturating := range []bool{false, true} {
		for _, variant := range []string{"default", "buffered", "append", "dsync", "single"} {
			b.Run(fmt.Sprintf("saturating=%t/%s", isSaturating, variant), func(b *testing.B) {
				var files fileSystem = realFiles
				if variant == "dsync" {
					files = synchronousFS{realFiles}
				}
				limits := defaultLimits
				limits.skipsPreallocation, limits.hasSingleWriter = variant == "append", variant == "single"
				config := Config{Directory: b.TempDir(), CommitInterval: benchmarkTick, BufferedIO: variant == "buffered"}
				appendLoad{200, 75_000, isSaturating}.runLoad(b, openConfiguredStore(b, files, config, limits))
			})
		}
	}
}
