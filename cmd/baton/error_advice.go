package main

import (
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/spf13/pflag"
)

// addAdvice names the flag or the value that removes an error of a library.
func addAdvice(err error) error {
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		return fmt.Errorf("%w; set --ca-file or BATON_CA_FILE to the CA that signed the node's certificate, such as the cluster's ca.crt", err)
	}
	invalid, isInvalid := errors.AsType[*pflag.InvalidValueError](err)
	if isInvalid && invalid.GetFlag().Value.Type() == "duration" {
		return fmt.Errorf("%w; expected a duration in ms, s, m or h, such as 90s, or 168h for 7 days", err)
	}
	return err
}
