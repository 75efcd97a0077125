package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// registerScrubBytesPerSecond verifies 1 GB of registers in about four minutes.
const registerScrubBytesPerSecond = 4 << 20

// startScrubber verifies the checksums of all register tables periodically. Without it, corruption in a
// block that no request reads would be found only by the catch-up of a peer that has lost its own disk.
func (s *registerStore) startScrubber() {
	disk := s.database.disk
	if disk.RegisterScrubInterval == 0 {
		return
	}
	disk.tasks.start(func() {
		for disk.tasks.sleep(disk.RegisterScrubInterval) && s.database.getError() == nil {
			s.database.scrubTables()
		}
	})
}

func (d *database) listTables() []pebble.SSTableInfo {
	levels, _ := d.SSTables() // It fails only with options.
	return slices.Concat(levels...)
}

func (d *database) scrubTables() {
	_ = d.checkReadError(ignoreError(d.verifyTables(true), fs.ErrClosed))
}

func (d *database) verifyTables(isPaced bool) error {
	for _, table := range d.listTables() {
		err := d.verifyTable(table)
		if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(d.listTables(), func(live pebble.SSTableInfo) bool { return live.FileNum == table.FileNum }) {
			continue // A compaction has replaced it.
		}
		if err != nil {
			return err
		}
		if isPaced && !d.disk.tasks.sleep(time.Duration(table.Size)*time.Second/registerScrubBytesPerSecond) {
			return fs.ErrClosed
		}
	}
	return nil
}

// verifyTable reads the device. It uses a reader of its own, because those of the database would answer from its block cache.
func (d *database) verifyTable(table pebble.SSTableInfo) error {
	file, err := d.disk.files.Open(d.disk.files.PathJoin(d.path, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	if err != nil {
		return err
	}
	_ = dropCachedRange(file, 0, 0) // A failure is no evidence of corruption.
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := d.options.Clone()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
