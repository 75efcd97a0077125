package storage

import (
	"cmp"
	"errors"
	"io/fs"
)

// rollbackMarkerBytes is the length of a corruption marker that applies only to release 0.4, which ignores the length.
// That release knows no incomplete files, and would free the records that the index lacks, so it must rebuild the index.
const rollbackMarkerBytes = 512

func (d *database) findMarkers() (hasMarker, hasRollbackMarker bool, err error) {
	info, err := d.disk.files.Stat(d.getMarkerPath())
	if err != nil {
		return false, false, ignoreError(err, fs.ErrNotExist)
	}
	return info.Size() != rollbackMarkerBytes, info.Size() == rollbackMarkerBytes, nil
}

// updateRollbackMarker leaves a rollback marker if a file is incomplete, and no marker otherwise.
// The index must have no unflushed completion of a file.
func (x *chunkIndex) updateRollbackMarker() error {
	incompleteFiles, listErr := x.listFileKeys(incompletePrefix)
	hasMarker, hasRollbackMarker, statErr := x.findMarkers()
	switch err := cmp.Or(listErr, statErr); {
	case err != nil:
		return err
	case len(incompleteFiles) == 0 && (hasMarker || hasRollbackMarker):
		return x.removeMarker()
	case len(incompleteFiles) == 0 || hasRollbackMarker:
		return nil
	}
	marker, err := x.disk.files.OpenWritable(x.getMarkerPath(), false)
	if err != nil {
		return err
	}
	return errors.Join(marker.Truncate(rollbackMarkerBytes), marker.SyncData(), marker.Close(), x.disk.syncDirectory(x.disk.Directory))
}
