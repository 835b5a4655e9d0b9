package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/quota"
)

const (
	// specBudgetBytes bounds the settings of all deploys and updates, each counted specMemoryFactor times: as read, decoded and encoded again.
	specBudgetBytes  = 256 << 20
	specMemoryFactor = 4
	// freeSpecBytes are outside that budget, so that an update during an incident is never refused.
	freeSpecBytes = 4 << 10
	// maxSpecSeparatorCount bounds the values in a document, each of which takes about 100 bytes once it is decoded. Valid
	// settings have fewer, even if their strings consist of separators.
	maxSpecSeparatorCount = 128 << 10
)

// specReservation is the memory of one request's settings.
type specReservation struct {
	budget    *quota.Pool
	account   string
	byteCount int64
}

func (l *specReservation) release() { l.budget.Release(l.account, l.byteCount) }

// readJSON decodes source into document once its size and its number of values are known to be within their limits. It describes a refusal in header.
func (l *specReservation) readJSON(header http.Header, source io.Reader, document any, isStrict bool) error {
	var encoded bytes.Buffer
	source = http.MaxBytesReader(nil, io.NopCloser(source), api.MaxDeploySpecBytes)
	for stepBytes := int64(freeSpecBytes); ; {
		byteCount, err := encoded.ReadFrom(io.LimitReader(source, stepBytes))
		if err != nil && encoded.Len() >= api.MaxDeploySpecBytes {
			return problem.New(http.StatusBadRequest, "the settings exceed the limit of %d bytes", api.MaxDeploySpecBytes)
		} else if err != nil {
			return problem.New(http.StatusBadRequest, "read the settings: %v", err)
		} else if byteCount < stepBytes {
			break
		}
		stepBytes = min(int64(encoded.Len()), 1<<20)
		if !l.budget.TryAcquire(l.account, specMemoryFactor*stepBytes) {
			return refuseDeploy(header, "%s has its share of this gateway's memory for the settings of deploys and updates", l.account)
		}
		l.byteCount += specMemoryFactor * stepBytes
	}
	separatorCount := 0
	for _, separator := range []string{",", "[", "{"} {
		separatorCount += bytes.Count(encoded.Bytes(), []byte(separator))
	}
	if separatorCount > maxSpecSeparatorCount {
		return problem.New(http.StatusBadRequest, "the settings have %d commas and opening brackets, above the limit of %d", separatorCount, maxSpecSeparatorCount)
	}
	decoder := json.NewDecoder(&encoded)
	if isStrict {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(document); err != nil {
		return problem.New(http.StatusBadRequest, "parse the settings as JSON: %.300v", err)
	}
	return nil
}
