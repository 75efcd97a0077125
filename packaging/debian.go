package main

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

// writeDebianPackage reads the maintainer scripts from debian/ in the working directory.
func (r release) writeDebianPackage(path string) error {
	createContent := func(source, destination, contentType string) *files.Content {
		return &files.Content{Source: filepath.Join(r.directory, source), Destination: destination, Type: contentType, FileInfo: &files.ContentFileInfo{MTime: r.committedAt}}
	}
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "baton", Arch: r.architecture, Version: r.version, VersionSchema: "none", Section: "video", Priority: "optional",
		Maintainer: "The Baton maintainers", Homepage: sourceURL, Description: description, MTime: r.committedAt, DisableGlobbing: true,
		Overridables: nfpm.Overridables{
			Depends:    []string{"passwd"},
			Recommends: []string{"ca-certificates"},
			Umask:      0o022,
			Scripts:    nfpm.Scripts{PostInstall: "debian/postinst", PreRemove: "debian/prerm"},
			Contents: files.Contents{
				createContent("baton", "/usr/bin/baton", files.TypeFile),
				createContent("deploy/baton.service", "/lib/systemd/system/baton.service", files.TypeFile),
				createContent("deploy/60-baton.conf", "/usr/lib/sysctl.d/60-baton.conf", files.TypeFile),
				createContent("CHANGELOG.md", "/usr/share/doc/baton/CHANGELOG.md", files.TypeFile),
				createContent("docs", "/usr/share/doc/baton/docs", files.TypeTree),
				createContent("deploy", "/usr/share/doc/baton/deploy", files.TypeTree),
			},
		},
	})
	var content bytes.Buffer
	err := deb.Default.Package(info, &content)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o666)
}
