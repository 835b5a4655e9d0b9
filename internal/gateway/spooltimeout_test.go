package gateway

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// stallingFile calls waitForDisk before each operation.
type stallingFile struct {
	spoolFile
	waitForDisk func(operation string)
}

func (f stallingFile) Write(data []byte) (int, error) {
	f.waitForDisk("write")
	return f.spoolFile.Write(data)
}

func (f stallingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.waitForDisk("read")
	return f.spoolFile.ReadAt(buffer, offset)
}

func (f stallingFile) Close() error {
	f.waitForDisk("close")
	return f.spoolFile.Close()
}

func TestStalledDiskFailsSpoolsUntilItResumes(t *testing.T) {
	for _, stalledOperation := range []string{"create", "write", "read", "close"} {
		t.Run(stalledOperation, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, startTime := spoolDirectory{path: t.TempDir()}, time.Now()
				waitForDisk := func(operation string) {
					if operation == stalledOperation {
						time.Sleep(time.Hour - time.Since(startTime))
					}
				}
				createFile := func(path string) (spoolFile, error) {
					waitForDisk("create")
					file, err := createUnnamedFile(path)
					return stallingFile{file, waitForDisk}, err
				}
				copyBundle := func() ([]byte, error) {
					bundle, err := directory.createWithFile(createFile, http.Header{}, func(file io.Writer) error {
						_, err := io.WriteString(file, "bundle")
						return err
					})
					if err != nil {
						return nil, err
					}
					defer bundle.close()
					return io.ReadAll(bundle.newReader())
				}
				for index := range 2 {
					if _, err := copyBundle(); index == 0 && stalledOperation == "close" {
						require.NoError(t, err)
					} else {
						require.ErrorContains(t, err, "disk has not completed")
						require.Equal(t, http.StatusServiceUnavailable, problem.From(err).Status)
					}
					require.Equal(t, diskTimeout, time.Since(startTime), "only the first request waits")
				}
				time.Sleep(time.Hour)
				content, err := copyBundle()
				require.NoError(t, err)
				require.Equal(t, "bundle", string(content))
				require.Zero(t, directory.spoolCount.Load())
				require.Zero(t, directory.totalBytes.Load())
			})
		})
	}
}
