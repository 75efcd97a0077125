package mutation

import (
	"context"
	"fmt"
)

// BuildExecutable builds cmd/baton with the mutant, for checks on real processes.
func (m Mutant) BuildExecutable(ctx context.Context, outputPath string) error {
	return m.runWithOverlay(func(overlayFlag string) error {
		output, err := runGo(ctx, "build", "-buildvcs=false", overlayFlag, "-o", outputPath, "./cmd/baton")
		if err != nil {
			return fmt.Errorf("build mutant %q: %w\n%s", m.Name, err, output)
		}
		return nil
	})
}
