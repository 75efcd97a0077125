package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// userID is also the group ID of the node in a container.
const userID = 65532

// writeImage writes an OCI image layout as a tar archive, with the manifest.json that Docker needs.
func (r release) writeImage(path string) error {
	image, err := r.buildImage()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "baton-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	imageLayout, err := layout.Write(directory, empty.Index)
	if err != nil {
		return err
	}
	names := map[string]string{"org.opencontainers.image.ref.name": r.version, "io.containerd.image.name": "docker.io/library/baton:" + r.version}
	err = imageLayout.AppendImage(image, layout.WithAnnotations(names))
	if err != nil {
		return err
	}
	err = r.addDockerManifest(imageLayout, image)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	err = errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close())
	if err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o666)
}

// addDockerManifest names the blobs of image in the format of `docker save`.
func (r release) addDockerManifest(imageLayout layout.Path, image v1.Image) error {
	manifest, err := image.Manifest()
	if err != nil {
		return err
	}
	getBlobPath := func(blob v1.Descriptor) string { return "blobs/" + blob.Digest.Algorithm + "/" + blob.Digest.Hex }
	descriptor := tarball.Descriptor{Config: getBlobPath(manifest.Config), RepoTags: []string{"baton:" + r.version}}
	for _, layer := range manifest.Layers {
		descriptor.Layers = append(descriptor.Layers, getBlobPath(layer))
	}
	data, err := json.Marshal(tarball.Manifest{descriptor})
	if err != nil {
		return err
	}
	return imageLayout.WriteFile("manifest.json", data, 0o644)
}

func (r release) buildImage() (v1.Image, error) {
	content, err := r.buildRootFilesystem()
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: "linux", Architecture: r.architecture, Created: v1.Time{Time: r.committedAt}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User: fmt.Sprintf("%d:%[1]d", userID), Entrypoint: []string{"/usr/bin/baton"}, Cmd: []string{"node"},
			// Without it, Docker takes any `docker kill` for a manual stop, which turns off the restart policy.
			StopSignal: "SIGTERM",
			Env:        []string{"PATH=/usr/bin", "RUNTIME_DIRECTORY=/run/baton"},
			Labels:     map[string]string{"org.opencontainers.image.source": sourceURL, "org.opencontainers.image.version": r.version, "org.opencontainers.image.description": description},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func (r release) buildRootFilesystem() ([]byte, error) {
	executable, err := os.ReadFile(filepath.Join(r.directory, "baton"))
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	for _, entry := range []struct {
		name    string
		mode    int64
		ownerID int
		data    []byte
	}{
		{name: "etc/", mode: 0o755}, {name: "etc/baton/", mode: 0o755}, {name: "etc/ssl/", mode: 0o755}, {name: "etc/ssl/certs/", mode: 0o755},
		{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, data: encodeRootCertificates()},
		{name: "run/", mode: 0o755}, {name: "run/baton/", mode: 0o700, ownerID: userID},
		{name: "tmp/", mode: 0o1777},
		{name: "usr/", mode: 0o755}, {name: "usr/bin/", mode: 0o755}, {name: "usr/bin/baton", mode: 0o755, data: executable},
		{name: "var/", mode: 0o755}, {name: "var/lib/", mode: 0o755}, {name: "var/lib/baton/", mode: 0o700, ownerID: userID},
	} {
		// A name that ends in a slash is a directory.
		err := archive.WriteHeader(&tar.Header{Name: entry.name, Mode: entry.mode, Uid: entry.ownerID, Gid: entry.ownerID, Size: int64(len(entry.data)), ModTime: r.committedAt})
		if err != nil {
			return nil, err
		}
		_, err = archive.Write(entry.data)
		if err != nil {
			return nil, err
		}
	}
	err = archive.Close()
	return content.Bytes(), err
}

// encodeRootCertificates returns the public CAs for the archive and webhooks. PEM cannot express a constraint on a CA.
func encodeRootCertificates() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}
