//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	markdownLinkPattern    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	markdownHeadingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorDiscardPattern   = regexp.MustCompile(`[^a-z0-9 _-]`)
)

func listAnchors(page []byte) (anchors []string) {
	for _, match := range markdownHeadingPattern.FindAllSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorDiscardPattern.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

func TestEveryLinkOfTheReleaseArchiveHasATarget(t *testing.T) {
	t.Parallel()
	const sourceURL = "https://github.com/covey-live/baton/blob/REVISION/"
	directory := t.TempDir()
	startProcess(t, exec.Command("../scripts/copy-docs", directory, "REVISION")).requireSuccess()
	pages, err := filepath.Glob(filepath.Join(directory, "docs", "*.md"))
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	for _, page := range append(pages, filepath.Join(directory, "CHANGELOG.md")) {
		for _, match := range markdownLinkPattern.FindAllStringSubmatch(string(readFile(t, page)), -1) {
			target, anchor, _ := strings.Cut(match[1], "#")
			switch sourcePath, isSource := strings.CutPrefix(target, sourceURL); {
			case isSource:
				target = filepath.Join("..", sourcePath)
			case strings.Contains(target, "://"):
				continue
			case target == "":
				target = page
			default:
				target = filepath.Join(filepath.Dir(page), target)
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, "%s links to %s", page, match[1]) && anchor != "" {
				assert.Contains(t, listAnchors(readFile(t, target)), anchor, "%s links to %s", page, match[1])
			}
		}
	}
}
