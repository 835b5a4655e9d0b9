package entropy

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"math"
	"math/big"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
)

const (
	// A seed below smallSeedLimit, such as an index, counts as constant. If it varied, fresh processes would often share it too.
	smallSeedLimit = 256
	// maxLiteralDistance bounds the text between a word of seedWords and a literal, in bytes.
	maxLiteralDistance = 120
	// These bound the memory and the time that a package can make a search take.
	maxSearchedFileBytes, maxSearchedBytes = 4 << 20, 512 << 20

	// unknownSeedNote follows the name of a generator in the deploy's report.
	unknownSeedNote = ": renewed in every copy, because its seed is not known to be constant"
)

var (
	seedWords      = [][]byte{[]byte("seed"), []byte("rand"), []byte("rng")}
	textExtensions = []string{"", ".cfg", ".conf", ".env", ".ini", ".json", ".properties", ".py", ".rb", ".sh", ".toml", ".txt", ".xml", ".yaml", ".yml"}
	integerLiteral = regexp.MustCompile(`\b(0[xX][[:xdigit:]_]{1,64}|\d[\d_]{0,80})`)
	stringLiteral  = regexp.MustCompile(`[=:(,[ ]("[^"]*"|'[^']*')`)
)

// Constants holds the evidence that a seed is the same in every fresh process: its value is in the function's
// settings, or follows a word of seedWords in a text file of its package. The files are read at the first use.
// See journal/initialization-ran-twice.md.
type Constants struct {
	packageDirectory string
	settings         map[string]string

	loadOnce sync.Once
	// numbers has the low 64 bits of each integer, and digests those of each text's checksums.
	numbers, digests map[uint64]bool
	texts            map[string]bool
	// wideValues has the integers and checksums of over 64 bits by their low 64 bits, and upperWords their other words.
	wideValues map[uint64]*big.Int
	upperWords map[uint64]bool
}

// NewConstants takes the function's own environment variables as settings.
func NewConstants(packageDirectory string, settings map[string]string) *Constants {
	return &Constants{
		packageDirectory: packageDirectory, settings: settings, numbers: map[uint64]bool{}, digests: map[uint64]bool{}, texts: map[string]bool{},
		wideValues: map[uint64]*big.Int{}, upperWords: map[uint64]bool{},
	}
}

// ContainsText reports whether seed, which is a string or a decimal integer, is constant.
func (c *Constants) ContainsText(seed string) bool {
	if number, isInteger := parseInteger(seed); isInteger && c.containsInteger(number) {
		return true
	}
	c.loadOnce.Do(c.load)
	return c.texts[seed]
}

func (c *Constants) containsNumber(seed uint64) bool {
	if seed < smallSeedLimit {
		return true
	}
	c.loadOnce.Do(c.load)
	return c.numbers[seed] || c.numbers[-seed] || c.digests[seed]
}

func parseInteger(text string) (number *big.Int, isInteger bool) {
	const maxLength = 1024
	return new(big.Int).SetString(text[:min(len(text), maxLength)], 0)
}

// getLowBits returns the low 64 bits of number in two's complement.
func getLowBits(number *big.Int) uint64 {
	return new(big.Int).And(number, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
}

func (c *Constants) load() {
	for _, value := range c.settings {
		c.addText(value)
		c.addLiterals(value)
	}
	remainingBytes := int64(maxSearchedBytes)
	c.walkFiles(func(root *os.Root, name string, size int64) {
		if size > min(maxSearchedFileBytes, remainingBytes) || !slices.Contains(textExtensions, path.Ext(name)) {
			return
		}
		remainingBytes -= size
		if content, err := root.ReadFile(name); err == nil && !bytes.Contains(content, []byte{0}) {
			for _, start := range findSeedWords(content) {
				line, _, _ := strings.Cut(string(content[start:min(start+maxLiteralDistance, len(content))]), "\n")
				c.addLiterals(line)
			}
		}
	})
}

// walkFiles visits the package's regular files. One that cannot be read is no evidence.
func (c *Constants) walkFiles(visit func(root *os.Root, name string, size int64)) {
	root, err := os.OpenRoot(c.packageDirectory)
	if err != nil {
		return
	}
	defer root.Close()
	_ = fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				visit(root, name, info.Size())
			}
		}
		return nil
	})
}

// findSeedWords returns the offset of each word of seedWords in content, in any case.
func findSeedWords(content []byte) (offsets []int) {
	const lowercaseBit = 0x20
	lowercase := bytes.Clone(content)
	for index := range lowercase {
		lowercase[index] |= lowercaseBit
	}
	for _, word := range seedWords {
		for _, rest, isFound := bytes.Cut(lowercase, word); isFound; _, rest, isFound = bytes.Cut(rest, word) {
			offsets = append(offsets, len(content)-len(rest)-len(word))
		}
	}
	return offsets
}

func (c *Constants) addLiterals(text string) {
	for _, bounds := range integerLiteral.FindAllStringIndex(text, -1) {
		if number, isInteger := parseInteger(text[bounds[0]:bounds[1]]); isInteger && len(c.numbers) < maxValueCount {
			c.numbers[getLowBits(number)] = true
			if strings.HasSuffix(text[:bounds[0]], "-") {
				c.numbers[-getLowBits(number)] = true
			}
			c.addWideValue(number)
		}
	}
	for _, literal := range stringLiteral.FindAllString(text, -1) {
		c.addText(literal[2 : len(literal)-1])
	}
}

// addText also adds the checksums by which programs turn a name into a seed.
func (c *Constants) addText(text string) {
	if c.texts[text] || len(c.digests) >= maxValueCount {
		return
	}
	c.texts[text], c.digests[uint64(crc32.ChecksumIEEE([]byte(text)))] = true, true
	md5Sum, sha1Sum, sha256Sum := md5.Sum([]byte(text)), sha1.Sum([]byte(text)), sha256.Sum256([]byte(text))
	for _, sum := range [][]byte{md5Sum[:], sha1Sum[:], sha256Sum[:]} {
		c.addWideValue(new(big.Int).SetBytes(sum))
		for _, number := range []uint64{binary.BigEndian.Uint64(sum[len(sum)-8:]), binary.BigEndian.Uint64(sum), uint64(binary.BigEndian.Uint32(sum))} {
			c.digests[number] = true
		}
	}
}

// DescribeUnknownSeed returns the report's entry for a generator that is renewed for lack of evidence.
func DescribeUnknownSeed(generator string) CallSite {
	return CallSite{Location: generator + unknownSeedNote}
}
