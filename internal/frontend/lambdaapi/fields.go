package lambdaapi

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// fields are the members of a request's body. An operation takes those that it implements, and refuses what remains.
type fields map[string]json.RawMessage

// neutralValues are the settings that burst behaves like without being told.
var neutralValues = map[string][]any{
	"Architectures":    {[]any{"x86_64"}},
	"EphemeralStorage": {map[string]any{"Size": 512.0}},
	"InvokeMode":       {"BUFFERED"},
	"LoggingConfig":    {map[string]any{"LogFormat": "Text"}},
	"TracingConfig":    {map[string]any{"Mode": "PassThrough"}},
}

// take decodes each member that targets names, and leaves the target of an absent one unchanged.
func (f fields) take(targets map[string]any) error {
	for name, target := range targets {
		if encoded, isSet := f[name]; isSet {
			delete(f, name)
			if err := json.Unmarshal(encoded, target); err != nil {
				return newParameterError("%s: %.300v", name, err)
			}
		}
	}
	return nil
}

// takeAll is take, and refuses any other member whose omission would change behaviour.
func (f fields) takeAll(targets map[string]any) error {
	if err := f.take(targets); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(f)) {
		var value any
		_ = json.Unmarshal(f[name], &value) // The body has been parsed.
		if !isEmpty(value) && !slices.ContainsFunc(neutralValues[name], func(neutral any) bool { return reflect.DeepEqual(neutral, value) }) {
			return newParameterError("burst does not support %.80s = %.200s; remove it, and see docs/lambda.md for what takes its place", name, f[name])
		}
	}
	return nil
}

func isEmpty(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return !slices.ContainsFunc(slices.Collect(maps.Values(value)), func(member any) bool { return !isEmpty(member) })
	case []any:
		return len(value) == 0
	}
	return value == nil || value == "" || value == false
}
