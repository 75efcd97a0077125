package report

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

const shardFileVersion = 1

// shardFile is the gob-encoded result of one machine's part of a run.
type shardFile struct {
	Version      int
	WorkloadText []byte
	Start        time.Time
	Measurements Measurements
}

// WriteShardFile saves one machine's measurements of the run that workloadText and start identify.
func WriteShardFile(path string, workloadText []byte, start time.Time, measurements *Measurements) error {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(shardFile{shardFileVersion, workloadText, start, *measurements})
	if err != nil {
		return err
	}
	return os.WriteFile(path, buffer.Bytes(), 0o666)
}

// MergeShardFiles returns the report of a run from at least one of its shard files.
func MergeShardFiles(paths []string) (*Report, error) {
	files := make([]shardFile, len(paths))
	var parts []*Measurements
	for index, path := range paths {
		file := &files[index]
		err := file.readFile(path)
		if err != nil {
			return nil, fmt.Errorf("read samples file %s: %w", path, err)
		}
		if !bytes.Equal(file.WorkloadText, files[0].WorkloadText) || !file.Start.Equal(files[0].Start) {
			return nil, fmt.Errorf("%s and %s differ in workload or start time", paths[0], path)
		}
		parts = append(parts, &file.Measurements)
	}
	parsed, err := workload.Parse(files[0].WorkloadText)
	if err != nil {
		return nil, err
	}
	return New(workload.NewPlan(parsed), parts...), nil
}

func (f *shardFile) readFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(f)
	if err != nil {
		return err
	}
	if f.Version != shardFileVersion {
		return fmt.Errorf("format version is %d, expected %d", f.Version, shardFileVersion)
	}
	return nil
}
