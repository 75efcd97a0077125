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

var failedSeedPattern = regexp.MustCompile(`(?m)^seed \d+: [^:\n]*`)

// Mutant removes one clause of a rule.
type Mutant struct {
	Name string
	// File is relative to internal/. Original must occur in it exactly once.
	File, Original, Replacement string
	Test                        Test
}

// Test names a test as "PACKAGE.FUNCTION", with the package relative to internal/.
type Test string

// ListMutants returns the mutants of all rules.
func ListMutants() []Mutant { return slices.Concat(leaseMutants, segmentMutants) }

// CheckPasses returns an error unless the test exists and passes on the unchanged code.
func (t Test) CheckPasses(ctx context.Context) error {
	if verdict, output := t.run(ctx); verdict != "PASS" {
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
		switch verdict, output := m.Test.run(ctx, overlayFlag); verdict {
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
func (m Mutant) RunSeeds(ctx context.Context, seedCount uint64) (failure string, err error) {
	err = m.runWithOverlay(func(overlayFlag string) error {
		output, err := runGo(ctx, "run", overlayFlag, "./cmd/baton-sim", "soak", "--first-seed=0", "--max-failures=1", "--seeds="+strconv.FormatUint(seedCount, 10))
		switch failure = failedSeedPattern.FindString(output); {
		case err == nil:
			return fmt.Errorf("%w: %d seeds pass", ErrSurvived, seedCount)
		case failure == "":
			return fmt.Errorf("the simulator did not run: %w\n%s", err, output)
		default:
			return nil
		}
	})
	return failure, err
}

func (m Mutant) runWithOverlay(run func(overlayFlag string) error) error {
	path := filepath.Join("internal", m.File)
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if count := strings.Count(string(source), m.Original); count != 1 {
		return fmt.Errorf("the patch does not apply: %s has %d occurrences of %q, expected 1", path, count, m.Original)
	}
	directory, err := os.MkdirTemp("", "baton-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutantPath}})
	mutated := strings.Replace(string(source), m.Original, m.Replacement, 1)
	if err := errors.Join(err, os.WriteFile(mutantPath, []byte(mutated), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return err
	}
	return run("-overlay=" + overlayPath)
}

func runGo(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput()
	return string(output), err
}
