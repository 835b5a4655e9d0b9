package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// UpdateRequest names the settings to change. All others keep their values.
type UpdateRequest struct {
	// Config has fields of FunctionConfig by their JSON names. Null selects a field's default.
	Config   map[string]any    `json:"config,omitempty"`
	Env      map[string]string `json:"env,omitempty"`
	UnsetEnv []string          `json:"unset_env,omitempty"`
	// WarmupEvents and PrimeEvents replace their list unless they are nil.
	WarmupEvents [][]byte `json:"warmup_events"`
	PrimeEvents  [][]byte `json:"prime_events,omitzero"`
}

// controlFields are the settings that no sandbox can observe.
var controlFields = []string{
	"max_concurrency", "reserved_concurrency", "url", "cors_origins", "cors_credentials", "async_retries", "async_retry_delay_ms",
	"queue_timeout_ms", "max_queue_age_ms", "queue_quota_bytes", "schedule",
}

// NeedsInitialization reports whether the update builds a new version. Otherwise it changes the current one.
func (u UpdateRequest) NeedsInitialization() bool {
	for name := range u.Config {
		if !slices.Contains(controlFields, name) {
			return true
		}
	}
	return len(u.Config) == 0 || len(u.Env) > 0 || len(u.UnsetEnv) > 0 || u.WarmupEvents != nil || u.PrimeEvents != nil
}

// ApplyTo returns the normalized spec that results from the update.
func (u UpdateRequest) ApplyTo(current DeploySpec) (DeploySpec, error) {
	fields := current.EncodeFields()
	for name, value := range u.Config {
		if name != strings.ToLower(name) { // the decoder would match it with any field of that name
			return current, fmt.Errorf("config: unknown field %.80q", name)
		}
		encoded, err := json.Marshal(value)
		if err != nil {
			return current, fmt.Errorf("config: %w", err)
		}
		fields[name] = encoded
	}
	encoded, _ := json.Marshal(fields) // every value is valid JSON
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	next := DeploySpec{Env: map[string]string{}, WarmupEvents: current.WarmupEvents, PrimeEvents: current.PrimeEvents, Annotations: current.Annotations}
	if err := decoder.Decode(&next.FunctionConfig); err != nil {
		return current, fmt.Errorf("config: %.300v", err) //nolint:errorlint // The message repeats a name or number of any length.
	}
	if next.Runtime != current.Runtime {
		return current, fmt.Errorf("runtime %s is part of the package; deploy the function to change it", current.Runtime)
	}
	if next.Image != current.Image {
		return current, errors.New("an update keeps the function's files; deploy the function to change its image")
	}
	maps.Copy(next.Env, current.Env)
	for _, name := range u.UnsetEnv {
		if _, isSet := current.Env[name]; !isSet {
			return current, fmt.Errorf("environment variable %.80q cannot be unset, because the function does not have it", name)
		}
		if _, isSet := u.Env[name]; isSet {
			return current, fmt.Errorf("environment variable %.80q is both set and unset", name)
		}
		delete(next.Env, name)
	}
	maps.Copy(next.Env, u.Env)
	if u.PrimeEvents != nil {
		next.PrimeEvents = u.PrimeEvents
	}
	if u.WarmupEvents != nil {
		next.WarmupEvents = u.WarmupEvents
	}
	err := next.Normalize()
	return next, err
}

// Validate checks what JSON cannot carry to a gateway unchanged.
func (u UpdateRequest) Validate() error { return validateEnv(u.Env) }

// EncodeFields returns the JSON value of each field that is not zero.
func (c FunctionConfig) EncodeFields() (fields map[string]json.RawMessage) {
	encoded, _ := json.Marshal(c)        // the type has no field that can fail
	_ = json.Unmarshal(encoded, &fields) // as above
	return fields
}

// Values of SettingChange.Change.
const (
	SettingAdded   = "added"
	SettingRemoved = "removed"
	SettingChanged = "changed"
)

// SettingChange is one difference between two versions.
type SettingChange struct {
	// Name is a JSON name of FunctionConfig, "warmup_events", "prime_events", or "env." and a variable's name.
	Name   string `json:"name"`
	Change string `json:"change"`
	// From and To are set only for fields of FunctionConfig, which hold no secrets.
	From json.RawMessage `json:"from,omitempty"`
	To   json.RawMessage `json:"to,omitempty"`
}

// SettingsDiff lists the settings in which two versions differ.
type SettingsDiff struct {
	Changes []SettingChange `json:"changes"`
	// IsPartial is set if an earlier release built one version. Only the FunctionConfig is compared then.
	IsPartial bool `json:"partial,omitempty"`
}

// CompareSettings returns the changes that lead from one spec to another, without any secret value.
func CompareSettings(from, to DeploySpec) []SettingChange {
	fromFields, toFields := from.EncodeFields(), to.EncodeFields()
	changes := compareMaps(fromFields, toFields, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
	for index, change := range changes {
		changes[index].From, changes[index].To = fromFields[change.Name], toFields[change.Name]
	}
	return append(changes, compareMaps(from.listSecrets(), to.listSecrets(), func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) })...)
}

func (s *DeploySpec) listSecrets() map[string][][]byte {
	secrets := map[string][][]byte{}
	for name, value := range s.Env {
		secrets["env."+name] = [][]byte{[]byte(value)}
	}
	if len(s.WarmupEvents) > 0 {
		secrets["warmup_events"] = s.WarmupEvents
	}
	if len(s.PrimeEvents) > 0 {
		secrets["prime_events"] = s.PrimeEvents
	}
	return secrets
}

func compareMaps[V any](from, to map[string]V, isEqual func(a, b V) bool) []SettingChange {
	changes := []SettingChange{}
	for name, value := range from {
		if other, found := to[name]; !found {
			changes = append(changes, SettingChange{Name: name, Change: SettingRemoved})
		} else if !isEqual(value, other) {
			changes = append(changes, SettingChange{Name: name, Change: SettingChanged})
		}
	}
	for name := range to {
		if _, found := from[name]; !found {
			changes = append(changes, SettingChange{Name: name, Change: SettingAdded})
		}
	}
	slices.SortFunc(changes, func(a, b SettingChange) int { return strings.Compare(a.Name, b.Name) })
	return changes
}
