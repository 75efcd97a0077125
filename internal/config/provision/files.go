package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
)

// WriteFile atomically replaces the file at path with one that only its owner can read, and
// creates its directory. It does not sync.
func WriteFile(path string, data []byte) error { return replaceFile(path, data, 0) }

// WriteYAML is like WriteFile for the YAML encoding of value, and syncs the content.
func WriteYAML(path string, value any) error {
	data, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return replaceFile(path, data, os.O_SYNC)
}

func replaceFile(path string, data []byte, flags int) error {
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// listNodeFiles returns the paths of the files with the given name in the directories of all nodes.
func listNodeFiles(directory, name string) []string {
	paths, _ := fs.Glob(os.DirFS(directory), "nodes/*/*/"+name) // It fails only for a malformed pattern.
	for index, path := range paths {
		paths[index] = filepath.Join(directory, path)
	}
	return paths
}
