package kore

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
)

const (
	defaultServer  = "127.0.0.1:7420"
	defaultTimeout = 5 * time.Second
)

// Config holds the settings of a [Client].
type Config struct {
	// Servers are the host:port addresses of some of the cluster's nodes. The client learns of the
	// others. The default is 127.0.0.1:7420.
	Servers []string
	// TLS is needed for a secured cluster. See [TrustFile].
	TLS *tls.Config
	// Token is the token to log in with. It needs TLS.
	Token string
	// Timeout bounds each call, with its retries. A context's earlier deadline also counts. The
	// default is 5 seconds.
	Timeout time.Duration
}

// tokenForm finds a token in the wrong place, so that no error repeats it.
var tokenForm = regexp.MustCompile(`^\s*kore_\S+_[0-9a-f]{64}\s*$`)

// ConfigFromEnv reads the same variables as the kore command: KORE_SERVERS, KORE_CA, and KORE_TOKEN
// or KORE_TOKEN_FILE. Any of them may be unset.
func ConfigFromEnv() (Config, error) {
	config := Config{Token: os.Getenv("KORE_TOKEN")}
	if servers := os.Getenv("KORE_SERVERS"); servers != "" {
		config.Servers = strings.Split(servers, ",")
	}
	if path := os.Getenv("KORE_TOKEN_FILE"); path != "" && config.Token == "" {
		if tokenForm.MatchString(path) {
			return Config{}, errors.New("kore: KORE_TOKEN_FILE holds a token, and not the name of a file")
		}
		token, err := os.ReadFile(path)
		if err != nil {
			return Config{}, fmt.Errorf("kore: read KORE_TOKEN_FILE: %w", err)
		}
		config.Token = string(token)
	}
	var err error
	if path := os.Getenv("KORE_CA"); path != "" {
		config.TLS, err = TrustFile(path)
	}
	return config, err
}

// TrustFile returns TLS settings that trust only the certificate authorities in a PEM file, such as
// the cluster's ca.crt.
func TrustFile(path string) (*tls.Config, error) {
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("kore: read the certificate authorities: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("kore: %s has no certificate", path)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}
