package bundle

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/zip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/charmap"
)

const (
	zipMethodBzip2      = 12
	zipFlagEncrypted    = 1
	zipFieldUnicodePath = 0x7075
	// maxZipMetadataBytes allows 268 bytes for each of MaxEntryCount entries.
	maxZipMetadataBytes = 64 << 20
)

var supportedZipMethods = []uint16{zip.Store, zip.Deflate, zipMethodBzip2, zstd.ZipMethodWinZip}

// readZip checks the limits against the central directory, before anything is
// decompressed. The zip reader fails an entry that exceeds its declared size.
func readZip(ctx context.Context, zipPath string, quota *quota) (tree, error) {
	archive, err := openZip(ctx, zipPath)
	if err != nil {
		return nil, err
	}
	archive.RegisterDecompressor(zipMethodBzip2, func(r io.Reader) io.ReadCloser { return io.NopCloser(bzip2.NewReader(r)) })
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())

	files := tree{}
	for _, member := range archive.File {
		if err := addZipMember(files, quota, member); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// openZip stops reading the central directory at a limit, whatever size and entry count the file declares.
func openZip(ctx context.Context, zipPath string) (*zip.Reader, error) {
	file, err := os.Open(zipPath)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { file.Close() })
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	records, metadataBytes := newPackageQuota(), 0
	archive, err := zip.NewReaderWithOptions(file, info.Size(), zip.ReaderOptions{NameDecoder: func(header *zip.FileHeader) error {
		metadataBytes += len(header.Extra) + len(header.Comment) + max(0, len(header.Name)-maxPathBytes)
		if metadataBytes > maxZipMetadataBytes {
			return newInvalidError("the extra fields, comments and overlong names of the zip file exceed %d MiB", maxZipMetadataBytes>>20)
		}
		return records.charge(header.Name, 0)
	}})
	if _, isInvalid := errors.AsType[*InvalidError](err); isInvalid {
		return nil, err
	} else if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, newInvalidError("%s is neither a directory nor a complete zip file (%v); deploy the directory that holds the function, or a zip of it", filepath.Base(zipPath), err)
	}
	return archive, nil
}

// addZipMember lets a later member replace an earlier one, as unzip does.
func addZipMember(files tree, quota *quota, member *zip.File) error {
	rawName := decodeZipName(&member.FileHeader)
	name := path.Clean(strings.TrimLeft(rawName, "/"))
	if err := errors.Join(checkName(name), quota.charge(name, member.UncompressedSize64)); err != nil {
		return err
	}
	if name == "." || slices.ContainsFunc(strings.Split(name, "/"), isMetadata) {
		return nil
	}
	file := directoryEntry
	if !member.Mode().IsDir() && !strings.HasSuffix(rawName, "/") {
		var err error
		if file, err = describeZipFile(name, member); err != nil {
			return err
		}
	}

	entryCount := len(files)
	if err := files.add(name, file); err != nil {
		return err
	}
	// Parents that the zip does not list count too.
	quota.entryCount += len(files) - entryCount - 1
	return nil
}

// decodeZipName accepts Windows' separator and the zip format's default encoding.
func decodeZipName(header *zip.FileHeader) string {
	name := cmp.Or(findUnicodePath(header), header.Name)
	if !utf8.ValidString(name) {
		name, _ = charmap.CodePage437.NewDecoder().String(name) // defined for every byte
	}
	return strings.ReplaceAll(name, `\`, "/")
}

// findUnicodePath returns the name in the extra field of APPNOTE.TXT 4.6.9, which tools add to a name in the machine's code page.
// It returns "" without that field, or if its checksum shows that the entry was renamed later.
func findUnicodePath(header *zip.FileHeader) string {
	order := binary.LittleEndian
	prefix := order.AppendUint32([]byte{1}, crc32.ChecksumIEEE([]byte(header.Name))) // the version and the checksum
	for extra := header.Extra; len(extra) >= 4; {
		end := min(4+int(order.Uint16(extra[2:])), len(extra))
		if name, isCurrent := bytes.CutPrefix(extra[4:end], prefix); order.Uint16(extra) == zipFieldUnicodePath && isCurrent && utf8.Valid(name) {
			return string(name)
		}
		extra = extra[end:]
	}
	return ""
}

func describeZipFile(name string, member *zip.File) (entry, error) {
	if member.Flags&zipFlagEncrypted != 0 {
		return entry{}, newInvalidError("zip entry %q is encrypted; create the zip without a password", name)
	}
	if !slices.Contains(supportedZipMethods, member.Method) {
		return entry{}, newInvalidError("zip entry %q uses compression method %d; create the zip with Deflate, or deploy the directory", name, member.Method)
	}
	file := entry{
		kind:         tar.TypeReg,
		isExecutable: member.Mode()&0o111 != 0,
		size:         int64(member.UncompressedSize64),
		modifiedAt:   member.Modified,
		open: func() (io.ReadCloser, error) {
			content, err := member.Open()
			if err != nil {
				return nil, newDamagedZipError(name, err)
			}
			return zipContent{content, name}, nil
		},
	}
	if member.Mode()&fs.ModeSymlink == 0 {
		return file, nil
	}
	target, err := file.readPrefix(maxPathBytes + 1)
	if err == nil && (len(target) == 0 || len(target) > maxPathBytes || slices.Contains(target, 0)) {
		err = newInvalidError("zip entry %q is a symbolic link with an invalid target", name)
	}
	return newLinkEntry(string(target)), err
}

// zipContent reports a failed decompression or checksum as the package's fault.
type zipContent struct {
	io.ReadCloser
	name string
}

func (c zipContent) Read(buffer []byte) (int, error) {
	byteCount, err := c.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = newDamagedZipError(c.name, err)
	}
	return byteCount, err
}

func newDamagedZipError(name string, cause error) error {
	return newInvalidError("zip entry %q is damaged: %v", name, cause)
}
