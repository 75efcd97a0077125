package provision

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/webhook"
)

// createWebhookSecret also serves a cluster that was created without one. It never replaces a
// secret that a node has.
func createWebhookSecret(directory string) error {
	path := filepath.Join(directory, config.WebhookSecretsFileName)
	copies, err := fs.Glob(os.DirFS(directory), "nodes/*/*/"+config.WebhookSecretsFileName)
	if err != nil || len(copies) > 0 || !isMissing(path) {
		return err
	}
	return replaceFile(path, []byte(webhook.GenerateSecret()+"\n"), os.O_SYNC)
}
