package kore

import (
	"crypto/tls"
	"os"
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
	// CAFile names a PEM file of certificate authorities, such as a secured cluster's ca.crt. Each new
	// connection reads it again, so it can be replaced while the client runs.
	CAFile string
	// TLS has any other settings of TLS. If it has RootCAs, they take the place of CAFile.
	TLS *tls.Config
	// TokenFile names the file of the token to log in with, which needs TLS. It is read like CAFile,
	// but a token of another user than the first is ignored.
	TokenFile string
	// Token is a fixed token, which takes the place of TokenFile.
	Token string
	// Timeout bounds each call, with its retries. A context's earlier deadline also counts. The
	// default is 5 seconds.
	Timeout time.Duration

	credentials credentials
}

// ConfigFromEnv reads the same variables as the kore command: KORE_SERVERS, KORE_CA, and KORE_TOKEN
// or KORE_TOKEN_FILE. Any of them may be unset. What a pipe holds becomes a fixed setting.
func ConfigFromEnv() (Config, error) {
	config := Config{Token: os.Getenv("KORE_TOKEN"), TokenFile: os.Getenv("KORE_TOKEN_FILE"), CAFile: os.Getenv("KORE_CA")}
	if servers := os.Getenv("KORE_SERVERS"); servers != "" {
		config.Servers = strings.Split(servers, ",")
	}
	if config.TokenFile != "" && config.Token == "" {
		token, err := follow(config.TokenFile, parseToken)
		if err != nil {
			return Config{}, err
		}
		if !canReread(config.TokenFile) {
			config.Token = token()
		}
	}
	if config.CAFile == "" {
		return config, nil
	}
	config.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	roots, err := follow(config.CAFile, parseRoots)
	if err == nil && !canReread(config.CAFile) {
		config.TLS.RootCAs = roots()
	}
	return config, err
}

// TrustFile returns TLS settings that trust only the certificate authorities that a PEM file has now.
// [Config.CAFile] follows the file.
func TrustFile(path string) (*tls.Config, error) {
	roots, err := follow(path, parseRoots)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: roots(), MinVersion: tls.VersionTLS13}, nil
}
