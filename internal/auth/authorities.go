package auth

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
)

// certificateFooter matches the last line of a PEM certificate that is not commented out.
var certificateFooter = regexp.MustCompile(`(?m)^[^#\n]*-----END CERTIFICATE-----`)

// ParseAuthorities parses a CA file. It refuses a damaged certificate, which the standard library would skip.
func ParseAuthorities(text []byte) (*x509.CertPool, error) {
	pool, validCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		isAppended := pool.AppendCertsFromPEM(pem.EncodeToMemory(block))
		if isAppended {
			validCount++
		}
	}
	if footerCount := len(certificateFooter.FindAll(text, -1)); validCount < footerCount {
		return nil, fmt.Errorf("the CA file has %d certificates, of which only %d can be parsed: look for a missing or indented line", footerCount, validCount)
	}
	if validCount == 0 {
		return nil, errors.New("the CA file has no PEM certificate")
	}
	return pool, nil
}
