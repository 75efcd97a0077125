package config

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// inlineSecret matches a PEM block, a JWT or a webhook secret.
var inlineSecret = regexp.MustCompile(`-----BEGIN |eyJ[\w-]+\.eyJ|whsec_`)

// pemHeader matches the first line of a PEM block that is not commented out.
var pemHeader = regexp.MustCompile(`(?m)^[^#\n]*-----BEGIN `)

// ReadTextFile returns a token, key or certificate file as UTF-8 without byte order marks.
// Notepad may write such a mark, and a redirection in Windows PowerShell writes UTF-16.
// It refuses a malformed PEM block, which the standard library would skip.
func ReadTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil && inlineSecret.MatchString(path) {
		return nil, errors.New("expected the path of a file, but got the text of a token, key or certificate")
	} else if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil) // Each of several concatenated files may have one.
	// Without zero bytes, a header also matches in a part that has another encoding than the first.
	headerCount := len(pemHeader.FindAll(bytes.ReplaceAll(data, []byte{0}, nil), -1))
	if blockCount := countPEMBlocks(bytes.TrimSpace(text)); blockCount < headerCount {
		return nil, fmt.Errorf("%s has %d PEM blocks, of which only %d can be decoded: look for a missing line break, a truncated block or mixed encodings", path, headerCount, blockCount)
	}
	return text, nil
}

func countPEMBlocks(text []byte) (blockCount int) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	return blockCount
}
