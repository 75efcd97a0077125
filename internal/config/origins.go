package config

import (
	"fmt"
	"net/url"
	"strings"
)

// validateOrigins refuses any spelling that a browser's Origin header never has, and that would thus match no page.
func validateOrigins(key string, origins []string) error {
	for _, origin := range origins {
		parsed, err := url.Parse(origin)
		if err != nil || parsed.Hostname() == "" || origin != strings.ToLower(parsed.Scheme+"://"+parsed.Host) || strings.Contains(origin, "*") ||
			parsed.Scheme == "https" && parsed.Port() == "443" || parsed.Scheme == "http" && parsed.Port() == "80" {
			return fmt.Errorf("%s has %q, expected an origin such as https://www.example.com: in lower case, and without a wildcard, path or default port", key, origin)
		}
	}
	return nil
}
