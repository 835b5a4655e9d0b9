package entropy

import "encoding/json"

// CallSite drew entropy that no copy renews, or comes from DescribeUnknownSeed.
type CallSite struct {
	// Location is the innermost frame, followed by " from " and the outermost one if there are several.
	Location string `json:"location"`
	// State describes the generator or pool from which copies would draw the same values. It is empty for
	// a single value, such as a key.
	State string `json:"state"`
}

// UnmarshalJSON also accepts a bare location. An update runs the bootstrap that was deployed with the package,
// and older ones send that.
func (c *CallSite) UnmarshalJSON(encoded []byte) error {
	type fields CallSite
	if json.Unmarshal(encoded, &c.Location) == nil {
		return nil
	}
	decoded := struct {
		*fields
		HasUnknownSeed bool `json:"has_unknown_seed"`
	}{fields: (*fields)(c)}
	err := json.Unmarshal(encoded, &decoded)
	if decoded.HasUnknownSeed {
		*c = DescribeUnknownSeed(c.Location)
	}
	return err
}
