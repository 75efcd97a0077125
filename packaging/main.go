// Command packaging writes the Debian package and the OCI image of a release. scripts/build-release runs it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"time"
)

const (
	sourceURL   = "https://github.com/covey-live/baton"
	description = "Live video ingest that resumes on any server without loss"
)

// release describes an unpacked release archive for Linux.
type release struct {
	// directory has the executable, deploy/, docs/ and CHANGELOG.md.
	directory    string
	version      string
	architecture string
	// committedAt dates every file, so that a build is reproducible.
	committedAt time.Time
}

func main() {
	var r release
	flag.StringVar(&r.directory, "directory", "", "the unpacked release archive; the outputs are DIRECTORY.deb and DIRECTORY.oci.tar")
	flag.StringVar(&r.version, "version", "", "the version of the package, and the tag of the image")
	flag.StringVar(&r.architecture, "architecture", "", "the GOARCH of the executable")
	commitSeconds := flag.Int64("commit-time", 0, "the time of the commit, in Unix seconds")
	flag.Parse()
	if r.directory == "" || r.version == "" || r.architecture == "" {
		flag.Usage()
		os.Exit(2)
	}
	r.committedAt = time.Unix(*commitSeconds, 0)
	err := errors.Join(r.writeDebianPackage(r.directory+".deb"), r.writeImage(r.directory+".oci.tar"))
	if err != nil {
		fmt.Fprintln(os.Stderr, "packaging:", err)
		os.Exit(1)
	}
}
