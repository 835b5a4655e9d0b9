package api

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Languages. Each is also the name of a runtime, and begins the names of its other runtimes, such as python3.13.
const (
	RuntimePython   = "python"
	RuntimeNodeJS   = "nodejs"
	RuntimeJava     = "java"
	RuntimeProvided = "provided"
)

// Limits on runtimes and images.
const (
	MaxRuntimeCount        = 256
	MaxImageReferenceBytes = 400
)

var runtimeNamePattern = regexp.MustCompile(`^(python|nodejs|java|provided)([0-9.-][a-z0-9.-]{0,31})?$`)

// GetRuntimeLanguage returns an empty string for an invalid name.
func GetRuntimeLanguage(name string) string {
	if match := runtimeNamePattern.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return ""
}

// ValidateRuntimeName checks the form of a name, and not whether a cluster has that runtime.
func ValidateRuntimeName(name string) error {
	if GetRuntimeLanguage(name) == "" {
		return fmt.Errorf("runtime %.60q must be python, nodejs, java or provided, optionally with a version, as in python3.13", name)
	}
	return nil
}

func validateImageReference(reference string) error {
	if len(reference) > MaxImageReferenceBytes || strings.ContainsFunc(reference, unicode.IsControl) {
		return fmt.Errorf("image %.80q must have at most %d bytes and no control character", reference, MaxImageReferenceBytes)
	}
	return nil
}

// Runtime is a root file system with an interpreter, on which the cluster builds packages.
type Runtime struct {
	Name string `json:"name"`
	// Image is the reference of its image, with a digest. It is empty for a machine's own files.
	Image string `json:"image,omitempty"`
	// ID is the hash of its content.
	ID          string    `json:"id"`
	StoredBytes uint64    `json:"stored_bytes"`
	CreatedAt   time.Time `json:"created_at"`
	// NewBytes, in the response that adds it, counts the stored bytes that the origin lacked.
	NewBytes *uint64 `json:"new_bytes,omitempty"`
}

// RuntimeSpec is the first part of a request that adds a runtime. Without CopyOf or a PartBundle, the cluster pulls Image.
type RuntimeSpec struct {
	Image       string              `json:"image,omitempty"`
	Credentials RegistryCredentials `json:"registry_credentials,omitzero"`
	// CopyOf names another runtime of the same language.
	CopyOf string `json:"copy_of,omitempty"`
}

// Validate checks the spec of the runtime that has name.
func (s RuntimeSpec) Validate(name string) error {
	switch err := cmp.Or(ValidateRuntimeName(name), validateImageReference(s.Image)); {
	case err != nil || s.CopyOf == "":
		return err
	case s.Image != "":
		return errors.New("a runtime is either an image or a copy of another runtime")
	case GetRuntimeLanguage(s.CopyOf) != GetRuntimeLanguage(name):
		return fmt.Errorf("runtime %s cannot be a copy of %.60q, which is not for %s", name, s.CopyOf, GetRuntimeLanguage(name))
	}
	return nil
}

// RegistryCredentials are used for one pull, and not stored.
type RegistryCredentials struct {
	Username      string `json:"username,omitempty"`
	Password      string `json:"password,omitempty"`
	IdentityToken string `json:"identity_token,omitempty"`
	RegistryToken string `json:"registry_token,omitempty"`
}

// runtimeAPIPort is in use in every sandbox.
const runtimeAPIPort = 9001

// validatePort refuses the ports on which a host listens inside the sandbox, since a server usually binds every address.
func (c *FunctionConfig) validatePort() error {
	includesPort := func(address string) bool {
		_, firstPort, lastPort, err := SplitEgressAddress(address)
		return err == nil && firstPort <= c.Port && c.Port <= lastPort
	}
	switch {
	case c.Port == 0:
	case c.Snapshot == SnapshotEarly:
		return fmt.Errorf("snapshot mode %s needs a handler; an HTTP server has full and exec", c.Snapshot)
	case c.Port == runtimeAPIPort || slices.ContainsFunc(c.AllowEgress, includesPort):
		return fmt.Errorf("port %d is taken in the sandbox, by the Runtime API or an egress address or range; let the server listen on another, which it finds in $PORT, or leave it out of the range", c.Port)
	}
	return nil
}
