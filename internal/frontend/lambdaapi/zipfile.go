package lambdaapi

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// A JSON decoder holds each value in memory. The member ZipFile is therefore cut out of a request's body and decoded from
// disk to disk, and what remains has the limit of any other request.

// zipFile is a function's package.
type zipFile struct {
	Spool
	// hash is Lambda's CodeSha256.
	hash      string
	byteCount int64
}

// decodeWithCode sets c.zip and c.fields. It moves the members of Code to the top, as UpdateFunctionCode has them.
func (c *call) decodeWithCode(body Spool) error {
	if err := httplimit.Reserve(c.ctx, 2*maxOtherRequestBytes); err != nil {
		return err
	}
	otherMembers, err := splitZipFile(body, c.spoolZipFile)
	if err != nil {
		return err
	}
	if err := c.decodeFields(bytes.NewReader(otherMembers)); err != nil {
		return err
	}
	var code fields
	err = c.fields.take(map[string]any{"Code": &code})
	maps.Copy(c.fields, code)
	return err
}

// spoolZipFile takes an empty file for none.
func (c *call) spoolZipFile(source io.Reader) error {
	content, hasher := bufio.NewReaderSize(source, readBufferBytes), sha256.New()
	switch magic, err := content.Peek(2); {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case len(magic) == 0:
		return nil
	case string(magic) != "PK":
		return newParameterError("ZipFile is not a zip file")
	}
	spool, err := c.Deployer.SpoolBody(c.w, io.TeeReader(content, hasher))
	if err == nil {
		c.zip = &zipFile{Spool: spool, hash: base64.StdEncoding.EncodeToString(hasher.Sum(nil)), byteCount: spool.GetByteCount()}
	}
	return err
}

const readBufferBytes = 64 << 10

// splitZipFile returns body with an empty ZipFile, whose content it passes to readContent. That must read it to its end, or fail.
func splitZipFile(body Spool, readContent func(io.Reader) error) (otherMembers []byte, err error) {
	source := bufio.NewReaderSize(body.NewReader(), readBufferBytes)
	if offset := findZipFile(json.NewDecoder(io.LimitReader(body.NewReader(), maxOtherRequestBytes))); offset > 0 {
		otherMembers = make([]byte, offset)
		if _, err := io.ReadFull(source, otherMembers); err != nil {
			return nil, err
		}
		next, _ := source.Peek(readBufferBytes) // The next read repeats an error.
		if value := bytes.TrimLeft(next, ": \t\r\n"); bytes.HasPrefix(value, []byte(`"`)) {
			otherMembers = append(append(otherMembers, next[:len(next)-len(value)]...), `""`...)
			_, _ = source.Discard(len(next) - len(value) + 1) // These bytes are buffered.
			err := readContent(base64.NewDecoder(base64.StdEncoding, &stringReader{source: source}))
			if _, isCorrupt := errors.AsType[base64.CorruptInputError](err); isCorrupt || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errInvalidEscape) {
				return nil, newParameterError("ZipFile is no string in base64: %v", err)
			} else if err != nil {
				return nil, err
			}
		}
	}
	rest, err := io.ReadAll(io.LimitReader(source, maxOtherRequestBytes+1))
	if len(otherMembers)+len(rest) > maxOtherRequestBytes {
		return nil, newParameterError("the request's members other than ZipFile exceed the limit of %d bytes", maxOtherRequestBytes)
	}
	return append(otherMembers, rest...), err
}

// findZipFile returns the offset after the name of the member ZipFile or Code.ZipFile of the next value, or zero.
func findZipFile(decoder *json.Decoder) int64 {
	for isInCode := false; ; isInCode = true {
		if opening, _ := decoder.Token(); opening != json.Delim('{') { // The decoding of the whole request reports each error.
			return 0
		}
		for {
			name, err := decoder.Token()
			if name == "ZipFile" {
				return decoder.InputOffset()
			} else if name == "Code" && !isInCode {
				break
			} else if err != nil || name == json.Delim('}') || decoder.Decode(new(json.RawMessage)) != nil {
				return 0
			}
		}
	}
}

var errInvalidEscape = errors.New("invalid escape sequence")

// stringReader reads a JSON string of ASCII characters, from after its opening quote. Some encoders escape "/", "+" and "=".
type stringReader struct {
	source  *bufio.Reader
	isEnded bool
}

func (s *stringReader) Read(buffer []byte) (byteCount int, err error) {
	for ; byteCount < len(buffer) && !s.isEnded; byteCount++ {
		character, err := s.source.ReadByte()
		if s.isEnded = character == '"'; s.isEnded {
			break
		} else if character == '\\' {
			character, err = s.readEscape()
		}
		if errors.Is(err, io.EOF) {
			return byteCount, io.ErrUnexpectedEOF
		} else if err != nil {
			return byteCount, err
		}
		buffer[byteCount] = character
	}
	if s.isEnded {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (s *stringReader) readEscape() (byte, error) {
	kind, err := s.source.ReadByte()
	if index := strings.IndexByte("/nr", kind); index >= 0 || err != nil {
		return "/\n\r"[max(index, 0)], err
	}
	digits, err := s.source.Peek(4)
	if err != nil {
		return 0, err
	}
	code, err := strconv.ParseUint(string(digits), 16, 7)
	if kind != 'u' || err != nil {
		return 0, fmt.Errorf("%w %q", errInvalidEscape, `\`+string(kind)+string(digits))
	}
	_, err = s.source.Discard(len(digits))
	return byte(code), err
}
