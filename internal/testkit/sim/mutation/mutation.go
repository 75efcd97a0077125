// Package mutation shows that the tests notice the removal of each protocol rule.
//
// A mutant is a textual patch that the go command applies through -overlay, so no source file
// changes and no mutant is ever part of a shipped binary. All functions expect the working
// directory to be the module's root.
package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ErrSurvived reports a mutant that no check noticed.
var ErrSurvived = errors.New("the mutant survived")

var failedSeedPattern = regexp.MustCompile(`(?m)^seed (\d+): .{0,160}`)

// Mutant removes one clause of a rule.
type Mutant struct {
	Name string
	// File is relative to internal/. Original must occur in it exactly once.
	File, Original, Replacement string
	// MoreEdits, each in another file, remove the rest of a clause that has several parts.
	MoreEdits []Edit
	Test      Test
	// SeedCount, if not 0, is the number of random seeds within which one must fail too.
	SeedCount uint64
}

// Edit is a further replacement of a Mutant, with the same fields.
type Edit struct{ File, Original, Replacement string }

// Test names a test as "PACKAGE.FUNCTION", with the package relative to internal/.
type Test string

// ListMutants returns the mutants of all rules.
func ListMutants() []Mutant {
	return slices.Concat(leaseMutants, segmentMutants, bufferMutants, repairMutants, witnessMutants, keyMutants, releaseMutants, broadcastMutants, timeMutants, liveMutants)
}

// CheckPasses returns an error unless the test exists and passes on the unchanged code.
func (t Test) CheckPasses(ctx context.Context) error {
	verdict, output := t.run(ctx)
	if verdict != "PASS" {
		return fmt.Errorf("%s does not pass without a mutant:\n%s", t, output)
	}
	return nil
}

// run returns "PASS" or "FAIL", or "" if the test did not run, as after a compile error.
func (t Test) run(ctx context.Context, buildFlags ...string) (verdict, output string) {
	directory, function, _ := strings.Cut(string(t), ".")
	output, _ = runGo(ctx, append([]string{"test", "./internal/" + directory, "-vet=off", "-v", "-timeout=2m", "-run=^" + function + "$"}, buildFlags...)...)
	for _, verdict := range []string{"PASS", "FAIL"} {
		if strings.Contains(output, fmt.Sprintf("--- %s: %s ", verdict, function)) {
			return verdict, output
		}
	}
	return "", output
}

// RunTest returns nil if the mutant compiles and its test fails.
func (m Mutant) RunTest(ctx context.Context) error {
	return m.runWithOverlay(func(overlayFlag string) error {
		verdict, output := m.Test.run(ctx, overlayFlag)
		switch verdict {
		case "FAIL":
			return nil
		case "PASS":
			return fmt.Errorf("%w: %s passes", ErrSurvived, m.Test)
		default:
			return fmt.Errorf("%s did not run:\n%s", m.Test, output)
		}
	})
}

// RunSeeds runs the simulator on the mutant, and describes the first seed that fails.
func (m Mutant) RunSeeds(ctx context.Context, seedCount uint64) (seed uint64, failure string, err error) {
	err = m.runWithOverlay(func(overlayFlag string) error {
		output, err := runGo(ctx, "run", overlayFlag, "./cmd/baton-sim", "soak", "--first-seed=0", "--max-failures=1", "--seeds="+strconv.FormatUint(seedCount, 10))
		switch match := failedSeedPattern.FindStringSubmatch(output); {
		case err == nil:
			return fmt.Errorf("%w: %d seeds pass", ErrSurvived, seedCount)
		case match == nil:
			return fmt.Errorf("the simulator did not run: %w\n%s", err, output)
		default:
			failure = match[0]
			seed, err = strconv.ParseUint(match[1], 10, 64)
			return err
		}
	})
	return seed, failure, err
}

func (m Mutant) runWithOverlay(run func(overlayFlag string) error) error {
	directory, err := os.MkdirTemp("", "baton-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	mutantPaths := map[string]string{}
	for index, edit := range append([]Edit{{m.File, m.Original, m.Replacement}}, m.MoreEdits...) {
		path := filepath.Join("internal", edit.File)
		mutantPaths[path] = filepath.Join(directory, fmt.Sprintf("mutant%d.go", index))
		err := edit.writeMutatedFile(path, mutantPaths[path])
		if err != nil {
			return err
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": mutantPaths})
	err = errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
	if err != nil {
		return err
	}
	return run("-overlay=" + overlayPath)
}

func (e Edit) writeMutatedFile(path, mutantPath string) error {
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if count := strings.Count(string(source), e.Original); count != 1 {
		return fmt.Errorf("the patch does not apply: %s has %d occurrences of %q, expected 1", path, count, e.Original)
	}
	return os.WriteFile(mutantPath, []byte(strings.Replace(string(source), e.Original, e.Replacement, 1)), 0o600)
}

func runGo(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput()
	return string(output), err
}
