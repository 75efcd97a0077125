package archive

import (
	"errors"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

func loadCredentials(file string) (*credentials.Credentials, error) {
	provider := redactingProvider{&credentials.EnvAWS{},
		errors.New("credentials_file is empty, and AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is not set to one word of printable ASCII")}
	if file != "" {
		provider = redactingProvider{&credentials.FileAWSCredentials{Filename: file, Profile: "default"},
			fmt.Errorf("credentials_file %s is unreadable or malformed: expected UTF-8 text with the lines [default], aws_access_key_id = ID and aws_secret_access_key = SECRET", file)}
	}
	keys := credentials.New(provider)
	_, err := keys.GetWithContext(nil)
	return keys, err
}

// redactingProvider keeps secrets out of errors. The client retrieves the credentials again for
// each request, and a parse error quotes a line of the file.
type redactingProvider struct {
	credentials.Provider
	failure error
}

func (p redactingProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := p.Provider.RetrieveWithCredContext(context)
	// If lines ran together, the ID contains the secret, and a store may quote the ID in an error.
	isMalformed := strings.ContainsFunc(value.AccessKeyID+value.SessionToken, func(character rune) bool { return character <= ' ' || character > '~' })
	if err != nil || isMalformed || value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return credentials.Value{}, p.failure
	}
	return value, nil
}
