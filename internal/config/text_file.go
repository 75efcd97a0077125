package config

import (
	"errors"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// inlineSecret matches a PEM block, a JWT or a webhook secret.
var inlineSecret = regexp.MustCompile(`-----BEGIN |eyJ[\w-]+\.eyJ|whsec_`)

// ReadTextFile returns a token, key or certificate file as UTF-8 without a byte order mark.
// Notepad may write such a mark, and a redirection in Windows PowerShell writes UTF-16.
func ReadTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil && inlineSecret.MatchString(path) {
		return nil, errors.New("expected the path of a file, but got the text of a token, key or certificate")
	} else if err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return data, err
}
