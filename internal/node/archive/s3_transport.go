package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// maxSignatureSkew is well below the 15 minutes that S3 tolerates.
const maxSignatureSkew = time.Minute

var errWebPage = errors.New("the reply is a web page, and not from an S3 store")

// s3Transport corrects what the S3 client assumes about its clock, its request bodies and the source of replies.
type s3Transport struct {
	next    http.RoundTripper
	keys    *credentials.Credentials
	getTime func() time.Time
}

func (t s3Transport) RoundTrip(original *http.Request) (*http.Response, error) {
	request, body := original.Clone(original.Context()), &detachableBody{ctx: original.Context(), source: original.Body}
	if original.Body != nil {
		request.Body = body
	}
	err := t.correctSignature(request)
	if err != nil {
		return nil, err
	}
	response, err := t.next.RoundTrip(request)
	if err != nil {
		_ = body.Close() // It cannot fail.
		return nil, err
	}
	response.Body = responseBody{response.Body, body}
	// The client would take a proxy's default page for an object, an empty listing or a deletion.
	// Google Cloud Storage gives its empty replies to uploads that type too.
	isUpload := request.Method == http.MethodPut || request.Method == http.MethodPost
	if response.StatusCode == http.StatusOK && !isUpload && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil, errors.Join(errWebPage, response.Body.Close())
	}
	return response, nil
}

// correctSignature signs request again if this node's clock, which the client has used, is wrong.
// That requires a body without signatures of its own, so every upload sets DisableContentSha256.
func (t s3Transport) correctSignature(request *http.Request) error {
	now := t.getTime()
	if time.Until(now).Abs() <= maxSignatureSkew {
		return nil
	}
	// The client has chosen the scope, which ends in /REGION/SERVICE/aws4_request.
	credential, _, _ := strings.Cut(request.Header.Get("Authorization"), "/aws4_request,")
	scope := strings.Split(credential, "/")
	if len(scope) < 4 {
		return fmt.Errorf("the request to %s has no signature of version 4", request.URL.Path)
	}
	keys, err := t.keys.GetWithContext(nil)
	if err != nil {
		return err
	}
	request.Header.Del("Authorization")
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	signingKeys := aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}
	return signer.SignHTTP(request.Context(), signingKeys, request, request.Header.Get("X-Amz-Content-Sha256"), scope[len(scope)-1], scope[len(scope)-2], now)
}

// detachableBody has no access to its source after Close, which waits for a Read in progress. An HTTP transport may
// read a request's body after the reply, whereas the client then rewinds or refills it for a retry or the next part.
type detachableBody struct {
	ctx    context.Context
	mutex  sync.Mutex
	source io.Reader
}

func (b *detachableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.source == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	reportProgress(b.ctx) // The transport has written the previous bytes.
	return b.source.Read(buffer)
}

func (b *detachableBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.source = nil
	return nil
}

// responseBody also closes the body of its request. Doing that earlier would abort the response.
type responseBody struct {
	io.ReadCloser
	requestBody *detachableBody
}

func (b responseBody) Read(buffer []byte) (int, error) {
	reportProgress(b.requestBody.ctx)
	return b.ReadCloser.Read(buffer)
}

func (b responseBody) Close() error { return errors.Join(b.ReadCloser.Close(), b.requestBody.Close()) }
