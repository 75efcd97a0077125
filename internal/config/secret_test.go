package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
)

func TestErrorsQuoteNoSecret(t *testing.T) {
	secret := strings.Repeat("hunter2", 5)
	for content, target := range map[string]config.File{
		"active: SECRET\nsecrets: {a: SECRET}":                &auth.Keys{},
		"active: a\nsecrets: {a: SECRET, b:SECRET}":           &auth.Keys{},
		"active: a\nsecrets: {a: SECRET, SECRET: b}":          &auth.Keys{},
		"active: a\nsecrets: {a: *SECRET}":                    &auth.Keys{},
		"active: a\nsecrets: SECRET":                          &auth.Keys{},
		"active: a\nSECRET:":                                  &auth.Keys{},
		"direct: {srt_passphrase:SECRET}":                     new(config.DefaultNode()),
		"direct: {srt_passphrase=hunter2}":                    new(config.DefaultNode()),
		"direct:\n  srt_passphrase: *SECRET":                  new(config.DefaultNode()),
		"direct:\n  srt_passphrase: !SECRET":                  new(config.DefaultNode()),
		"direct:\n  srt_passphrase: &SECRET":                  new(config.DefaultNode()),
		"archive: {endpoint: 'https://id:SECRET@s3.invalid'}": new(config.DefaultNode()),
	} {
		err := config.Decode([]byte(strings.ReplaceAll(content, "SECRET", secret)), target)
		require.Error(t, err, content)
		require.NotContains(t, err.Error(), "hunter2")
	}
	for _, text := range []string{"-----BEGIN PRIVATE KEY-----\nhunter2", "eyJhbGc.eyJleHA.hunter2"} {
		_, err := config.ReadTextFile(filepath.Join(t.TempDir(), text))
		require.ErrorContains(t, err, "expected the path of a file")
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestTextFileIsDecodedByItsByteOrderMark(t *testing.T) {
	for _, content := range []string{"ab", "\ufeffab", "\xff\xfea\x00b\x00", "\xfe\xff\x00a\x00b"} {
		path := filepath.Join(t.TempDir(), "token.txt")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		text, err := config.ReadTextFile(path)
		require.NoError(t, err)
		require.Equal(t, "ab", string(text))
	}
}

func TestFormattedSettingsOmitTheWebhookURL(t *testing.T) {
	configuration := config.DefaultNode()
	configuration.Webhook.URL = "https://backend.invalid/hunter2"
	require.Equal(t, "webhook.url=(secret)", configuration.GetSettings().FormatKeys([]string{"webhook.url"}))
	require.NotContains(t, configuration.GetClusterSettings()["webhook.url"], "hunter2")
}

func TestConcatenatedPEMFileLosesNoBlock(t *testing.T) {
	const block = "-----BEGIN CERTIFICATE-----\nYWJj\n-----END CERTIFICATE-----\n"
	readContent := func(content string) ([]byte, error) {
		path := filepath.Join(t.TempDir(), "ca.crt")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return config.ReadTextFile(path)
	}
	utf16Block := "\xff\xfe" + strings.Join(strings.Split(block, ""), "\x00") + "\x00"
	for _, content := range []string{block + "\ufeff" + block, utf16Block + utf16Block, block + block + "# " + block} {
		text, err := readContent(content)
		require.NoError(t, err)
		require.Contains(t, string(text), block+block)
	}
	for _, content := range []string{block + utf16Block, utf16Block + block, block + block[:40], strings.TrimSpace(block) + block} {
		_, err := readContent(content)
		require.ErrorContains(t, err, "ca.crt has 2 PEM blocks", "%q", content)
	}
}
