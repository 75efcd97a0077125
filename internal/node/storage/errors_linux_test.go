package storage

import (
	"syscall"
	"testing"
)

func TestCorruptFilesystemMetadataIsReportedAsCorruption(t *testing.T) {
	checkDamageIsRepairable(t, syscall.EUCLEAN)
}
