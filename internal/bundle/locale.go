package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
)

// Few machines have Lambda's locale, en_US.UTF-8, and compiling it takes localedef's sources and
// seconds. It is derived from C.UTF-8 instead, whose character classes and collation it keeps.
const (
	baseLocaleDirectory   = "usr/lib/locale/C.utf8"
	lambdaLocaleDirectory = "usr/lib/locale/en_US.utf8"
)

// lambdaLocaleItems has, for each category, the items that differ from C.UTF-8, by their index in
// glibc's langinfo.h.
var lambdaLocaleItems = map[string]map[int]string{
	"LC_NUMERIC": {1: ",", 2: "\x03\x03", 4: encodeWide(",")}, // thousands_sep, grouping
	"LC_MONETARY": {
		0: "USD ", 1: "$", 2: ".", 3: ",", 4: "\x03\x03", 6: "-", // symbols, separators, grouping, negative_sign
		7: "\x02", 8: "\x02", // int_frac_digits, frac_digits
		9: "\x01", 10: "\x00", 11: "\x01", 12: "\x00", 13: "\x01", 14: "\x01", 15: "-$", // positions of symbol and sign
		16: "\x01", 17: "\x01", 18: "\x01", 19: "\x01", 20: "\x01", 21: "\x01", // the same with int_curr_symbol
		43: encodeWide("."), 44: encodeWide(","),
	},
	"LC_TIME": { // d_t_fmt, d_fmt, t_fmt, date_fmt
		40: "%a %d %b %Y %r %Z", 41: "%m/%d/%Y", 42: "%r", 108: "%a %b %e %r %Z %Y",
		92: encodeWide("%a %d %b %Y %r %Z"), 93: encodeWide("%m/%d/%Y"), 94: encodeWide("%r"), 109: encodeWide("%a %b %e %r %Z %Y"),
	},
}

func encodeWide(text string) string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, []rune(text)) // fixed size
	return string(encoded)
}

// addLocales does nothing unless this machine has C.UTF-8.
func (b *rootBuilder) addLocales() error {
	files, err := listMachineFiles("/"+baseLocaleDirectory, nil)
	errs := []error{err, b.root.addTree(baseLocaleDirectory, files)}
	for name, file := range files {
		derived := newLinkEntry(path.Join("/", baseLocaleDirectory, name))
		if items, differs := lambdaLocaleItems[name]; differs {
			if derived, err = replaceLocaleItems(file, items); err != nil {
				return fmt.Errorf("read /%s/%s: %w", baseLocaleDirectory, name, err)
			}
		}
		if path.Dir(name) == "." {
			errs = append(errs, b.root.add(path.Join(lambdaLocaleDirectory, name), derived))
		}
	}
	return errors.Join(errs...)
}

// replaceLocaleItems appends the values to a compiled category, which begins with 32-bit words: a
// magic number, the item count, and the offset of each item.
func replaceLocaleItems(category entry, items map[int]string) (entry, error) {
	const wordBytes = 4
	content, err := category.readPrefix(category.size)
	if err != nil {
		return entry{}, err
	}
	for _, index := range slices.Sorted(maps.Keys(items)) {
		position := (2 + index) * wordBytes
		if int64(position+wordBytes) > category.size || uint32(index) >= binary.LittleEndian.Uint32(content[wordBytes:]) {
			return entry{}, fmt.Errorf("the category has no item %d", index)
		}
		content = append(content, make([]byte, -len(content)&(wordBytes-1))...)
		binary.LittleEndian.PutUint32(content[position:], uint32(len(content)))
		content = append(content, items[index]+encodeWide("\x00")...)
	}
	return newContentEntry(content), nil
}

// getLocaleName returns the value of LANG for an extracted root. Bundles of earlier releases have only C.UTF-8.
func getLocaleName(root string) string {
	category, err := os.OpenInRoot(root, lambdaLocaleDirectory+"/LC_NUMERIC")
	if err != nil {
		return "C.UTF-8"
	}
	category.Close()
	return "en_US.UTF-8"
}
