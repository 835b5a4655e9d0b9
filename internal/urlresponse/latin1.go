package urlresponse

import (
	"fmt"
	"net/http"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// Latin1Headers extends an event or a response. A header's value is bytes, and Node.js and Python write it in ISO-8859-1, while
// a JSON string is Unicode.
type Latin1Headers struct {
	// Names lists the headers in whose values each character stands for one byte. The member "cookies" follows its header.
	Names []string `json:"latin1Headers,omitempty"`
}

// ConvertToUTF8 returns values unchanged if all are UTF-8. Otherwise it reads all as ISO-8859-1, and records name.
func (l *Latin1Headers) ConvertToUTF8(name string, values []string) []string {
	if !slices.ContainsFunc(values, func(value string) bool { return !utf8.ValidString(value) }) {
		return values
	}
	l.Names = append(l.Names, name)
	converted := make([]string, len(values))
	for index, value := range values {
		converted[index], _ = charmap.ISO8859_1.NewDecoder().String(value) // every byte is valid
	}
	return converted
}

// RestoreBytes undoes ConvertToUTF8 in header.
func (l *Latin1Headers) RestoreBytes(header http.Header) (err error) {
	isListed := map[string]bool{}
	for _, name := range l.Names {
		isListed[http.CanonicalHeaderKey(name)] = true
	}
	for name := range isListed {
		for index, value := range header[name] {
			if header[name][index], err = charmap.ISO8859_1.NewEncoder().String(value); err != nil {
				return fmt.Errorf("header %.80q is in latin1Headers, but has a character outside ISO-8859-1", name)
			}
		}
	}
	return nil
}
