package storage

import (
	"cmp"
	"errors"
	"io/fs"
)

// A register database that fails its verification is renamed, not deleted, because the error may pass
// and the peers may have had the same one. It stays until the node has caught up without it.
const (
	quarantineDirectoryName = registerDirectoryName + ".quarantined"
	// discardedDirectoryName is what a database is renamed to before its removal, so that no partial one is ever opened.
	discardedDirectoryName = registerDirectoryName + ".discarded"
)

// quarantineRegisters keeps an earlier quarantined database in place of the current one, which has not caught up.
func (d *disk) quarantineRegisters() error {
	isOccupied, err := hasPath(d.files, d.getPath(quarantineDirectoryName))
	if err != nil {
		return err
	}
	if isOccupied {
		return d.discardDirectory(registerDirectoryName)
	}
	return d.renameDirectory(registerDirectoryName, quarantineDirectoryName)
}

func (d *disk) renameDirectory(oldName, newName string) error {
	err := ignoreError(d.files.Rename(d.getPath(oldName), d.getPath(newName)), fs.ErrNotExist)
	return cmp.Or(err, d.syncDirectory(d.Directory))
}

func (d *disk) discardDirectory(name string) error {
	err := d.renameDirectory(name, discardedDirectoryName)
	if err != nil {
		return err
	}
	return d.removeDiscardedDirectory()
}

func (d *disk) removeDiscardedDirectory() error {
	return d.files.RemoveAll(d.getPath(discardedDirectoryName))
}

// verifyQuarantinedRegisters reads the whole quarantined database, and modifies nothing.
func (d *disk) verifyQuarantinedRegisters() error {
	options := newRegisterOptions()
	options.ReadOnly = true
	store := &registerStore{database: &database{disk: d, path: d.getPath(quarantineDirectoryName), options: options}}
	err := store.database.openAndLoad(store.loadCommitNumber, true)
	return errors.Join(err, store.database.Close())
}

// restoreQuarantinedRegisters replaces the closed register database by the quarantined one, if that is intact.
func (d *disk) restoreQuarantinedRegisters() error {
	isIntact := d.verifyQuarantinedRegisters() == nil
	if !isIntact {
		return nil
	}
	d.Logger.Warn("restoring the quarantined registers, which are readable again", "path", d.getPath(quarantineDirectoryName))
	err := d.discardDirectory(registerDirectoryName)
	if err != nil {
		return err
	}
	return d.renameDirectory(quarantineDirectoryName, registerDirectoryName)
}

// HasQuarantinedRegisters reports whether the directory may hold registers that a start has replaced by empty ones.
func (s *Store) HasQuarantinedRegisters() bool {
	exists, err := hasPath(s.chunks.files, s.chunks.getPath(quarantineDirectoryName))
	return exists || err != nil
}

// VerifyQuarantinedRegisters returns nil if Config.RestoresRegisters would restore them now.
func (s *Store) VerifyQuarantinedRegisters() (err error) {
	err = fs.ErrClosed
	s.chunks.tasks.run(func() { err = s.chunks.verifyQuarantinedRegisters() })
	return err
}

// DiscardQuarantinedRegisters deletes them. The node must have caught up without them.
func (s *Store) DiscardQuarantinedRegisters() (err error) {
	err = fs.ErrClosed
	s.chunks.tasks.run(func() { err = s.chunks.discardDirectory(quarantineDirectoryName) })
	return err
}
