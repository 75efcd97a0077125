package archive

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

func loadCredentials(file string) (*credentials.Credentials, error) {
	provider := redactingProvider{&credentials.EnvAWS{},
		errors.New("credentials_file is empty, and AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is not set to one word of printable ASCII")}
	if file != "" {
		provider = redactingProvider{&fileProvider{credentials.FileAWSCredentials{Filename: file, Profile: "default"}},
			fmt.Errorf("credentials_file %s is unreadable or malformed: expected UTF-8 text with the lines [default], aws_access_key_id = ID and aws_secret_access_key = SECRET", file)}
	}
	keys := credentials.New(provider)
	_, err := keys.GetWithContext(nil)
	return keys, err
}

// fileProvider reads static keys itself, because its parent cuts a value off at any # or ;.
type fileProvider struct{ credentials.FileAWSCredentials }

func (p *fileProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, p.Filename)
	if err != nil {
		return credentials.Value{}, err
	}
	profile := file.Section(p.Profile)
	value := credentials.Value{
		AccessKeyID: profile.Key("aws_access_key_id").Value(), SecretAccessKey: profile.Key("aws_secret_access_key").Value(),
		SessionToken: profile.Key("aws_session_token").Value(), SignerType: credentials.SignatureV4,
	}
	if value.AccessKeyID == "" && value.SecretAccessKey == "" { // The profile may name a process, or single sign-on.
		return p.FileAWSCredentials.RetrieveWithCredContext(context)
	}
	p.SetExpiration(time.Time{}, 0) // The next request reads the file again.
	return value, nil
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
