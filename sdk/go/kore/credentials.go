package kore

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

// credentials give the settings for one new connection. Both are nil without TLS.
type credentials struct {
	tls   func() *tls.Config
	token func() string
}

// tokenForm finds a token's user. It also finds a token in the wrong place, so that no error repeats it.
var tokenForm = regexp.MustCompile(`^\s*kore_(\S+)_[0-9a-f]{64}\s*$`)

func (c *Config) loadCredentials() (loaded credentials, err error) {
	settings, token := c.TLS, strings.TrimSpace(c.Token)
	if settings == nil && c.CAFile == "" {
		if token != "" || c.TokenFile != "" {
			err = errors.New("kore: a token is never sent without TLS, so set Config.CAFile or KORE_CA")
		}
		return loaded, err
	}
	loaded = credentials{settings.Clone, func() string { return token }}
	if c.CAFile != "" && (settings == nil || settings.RootCAs == nil) {
		roots, err := follow(c.CAFile, parseRoots)
		if err != nil {
			return loaded, err
		}
		if settings == nil {
			settings = &tls.Config{MinVersion: tls.VersionTLS13}
		}
		loaded.tls = func() *tls.Config {
			current := settings.Clone()
			current.RootCAs = roots()
			return current
		}
	}
	if c.TokenFile != "" && token == "" {
		loaded.token, err = follow(c.TokenFile, parseTokensOfOneUser())
	}
	return loaded, err
}

// follow fails unless the file is sound now. Its function reads the file again at each call, and returns
// what that held when it was last sound. A file that is being rewritten may be missing or empty.
func follow[T any](path string, parse func([]byte) (T, error)) (func() T, error) {
	if tokenForm.MatchString(path) {
		return nil, errors.New("kore: a token was given in place of the name of a file")
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("kore: %w", err)
	}
	last, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("kore: %w", err)
	}
	value, err := parse(last)
	if err != nil {
		return nil, fmt.Errorf("kore: %s %w", path, err)
	}
	var lock sync.Mutex
	return func() T {
		lock.Lock()
		defer lock.Unlock()
		if !canReread(path) {
			return value
		}
		if content, err := os.ReadFile(path); err == nil && !bytes.Equal(content, last) {
			if parsed, err := parse(content); err == nil {
				last, value = content, parsed
			}
		}
		return value
	}, nil
}

// canReread reports whether the file is a regular one. A pipe would be empty the second time, or block.
func canReread(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func parseRoots(pem []byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, errors.New("has no certificate")
	}
	return roots, nil
}

func parseToken(content []byte) (string, error) {
	if token := strings.TrimSpace(string(content)); token != "" {
		return token, nil
	}
	return "", errors.New("is empty")
}

// parseTokensOfOneUser takes only tokens of the first one's user. Each user has its own request IDs, so a
// batch that was sent again as another would run again.
func parseTokensOfOneUser() func([]byte) (string, error) {
	var first string
	return func(content []byte) (string, error) {
		token, err := parseToken(content)
		if err != nil {
			return "", err
		}
		var user string
		if parts := tokenForm.FindStringSubmatch(token); parts != nil {
			user = parts[1]
		}
		if first != "" && user != first {
			slog.Warn("kore: the token file has no token of this client's user: restart to change users", "user", first)
			return "", errors.New("has another user's token")
		}
		first = user
		return token, nil
	}
}
