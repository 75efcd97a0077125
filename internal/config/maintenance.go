package config

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/covey-live/baton/internal/core/repair"
)

// Repair configures the restoration and verification of sealed segments.
type Repair struct {
	AuditDelay         time.Duration `yaml:"audit_delay"`
	UnreachableTimeout time.Duration `yaml:"unreachable_timeout"`
	MaxRate            ByteSize      `yaml:"max_rate"`
	ScrubRate          ByteSize      `yaml:"scrub_rate"`
}

// Retention configures the deletion of old segments. A limit of 0 is disabled.
type Retention struct {
	MaxAge        time.Duration `yaml:"max_age"`
	MaxStreamSize ByteSize      `yaml:"max_stream_size"`
}

// Archive configures an S3-compatible store. The zero value disables archiving.
type Archive struct {
	Endpoint         string `yaml:"endpoint"`
	Region           string `yaml:"region"`
	Bucket           string `yaml:"bucket"`
	Prefix           string `yaml:"prefix"`
	CredentialsFile  string `yaml:"credentials_file"`
	SurvivesSiteLoss bool   `yaml:"survives_site_loss"`
	OmitThirdCopy    bool   `yaml:"omit_third_copy"`
}

func getDefaultRepair() Repair {
	options := repair.DefaultOptions()
	return Repair{options.AuditDelay, options.UnreachableTimeout, ByteSize(options.MaxBytesPerSecond), ByteSize(options.ScrubBytesPerSecond)}
}

func (r Repair) validate() error {
	return errors.Join(
		validateRange("repair.audit_delay", r.AuditDelay, 100*time.Millisecond, time.Hour),
		validateRange("repair.unreachable_timeout", r.UnreachableTimeout, time.Second, 30*24*time.Hour),
		validateOptionalRange("repair.max_rate", r.MaxRate, 1e6, 1<<40),
		validateOptionalRange("repair.scrub_rate", r.ScrubRate, 64<<10, 1<<40),
	)
}

func (r Retention) validate() error {
	return errors.Join(
		validateOptionalRange("retention.max_age", r.MaxAge, time.Second, 100*365*24*time.Hour),
		validateOptionalRange("retention.max_stream_size", r.MaxStreamSize, 64<<10, 1<<60),
	)
}

// validate never quotes the endpoint, in which a user may have put credentials.
func (a Archive) validate() error {
	if a == (Archive{}) {
		return nil
	}
	if a.OmitThirdCopy && !a.SurvivesSiteLoss {
		return errors.New("archive.omit_third_copy is true, which requires archive.survives_site_loss")
	}
	endpoint, err := url.Parse(a.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.RequestURI() != "/" {
		return errors.New("archive.endpoint must be a URL without credentials or a path, such as https://s3.example.com")
	}
	err = validateScheme("archive.endpoint", endpoint)
	if err != nil {
		return err
	}
	err = s3utils.CheckValidBucketName(a.Bucket)
	if err != nil {
		return fmt.Errorf("archive.bucket is %q: %w", a.Bucket, err)
	}
	return nil
}

func validateOptionalRange[T ~int64](key string, value, minimum, maximum T) error {
	err := validateRange(key, value, minimum, maximum)
	if err != nil && value != 0 {
		return fmt.Errorf("%w, or 0", err)
	}
	return nil
}
