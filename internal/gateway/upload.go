package gateway

import (
	"io"
	"mime/multipart"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// upload is what follows the settings in a request that starts a build.
type upload struct {
	// part is api.PartBundle or api.PartPackage. It is empty, and spool is nil, if the request has only settings.
	part  string
	spool *spool
	// requestHash tells a repeat of the request from another one with its change ID.
	requestHash []byte
}

// withUpload admits a multipart request to the deploy queue, decodes its settings into spec, checks them with validate,
// and calls build once the whole body has arrived.
func (g *Gateway) withUpload(w http.ResponseWriter, r *http.Request, spec any, validate func() error, build func(upload) (any, error)) (any, error) {
	reservation := &specReservation{budget: g.specs, account: g.getDeployAccount(r)}
	defer reservation.release()
	leaveQueue, err := g.deploys.admit(reservation.account, w.Header())
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	// The first read sends 100 Continue, so an early response must discard the body as for any other client.
	r.Header.Del("Expect")
	part, err := readUploadSettings(w.Header(), r, reservation, spec, validate)
	if err != nil {
		return nil, err
	}
	var received upload
	uploadID := r.Header.Get(api.HeaderUploadID)
	hasher := newRequestHasher([]any{spec, uploadID})
	if part != nil {
		received.part = part.FormName()
		received.spool, err = g.spools.create(w.Header(), func(file io.Writer) error {
			if uploadID == "" {
				file = io.MultiWriter(file, hasher)
			}
			byteCount, err := io.Copy(file, uploadPart{part, received.part})
			if err == nil && byteCount == 0 {
				return problem.New(http.StatusBadRequest, "part %q is empty", received.part)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		defer received.spool.close()
	}
	problem.DiscardBody(w, r) // From the end of the body on, the server notices a client that has gone.
	received.requestHash = hasher.Sum(nil)
	return build(received)
}

// readUploadSettings returns the part that follows the settings, or nil.
func readUploadSettings(header http.Header, r *http.Request, reservation *specReservation, spec any, validate func() error) (*multipart.Part, error) {
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	part, err := parts.NextPart()
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "read part %q: %.300v", api.PartSpec, err)
	} else if part.FormName() != api.PartSpec {
		return nil, problem.New(http.StatusBadRequest, "expected part %q, got %.80q", api.PartSpec, part.FormName())
	}
	if err := reservation.readJSON(header, part, spec, false); err != nil {
		return nil, err
	}
	if err := validate(); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	switch part, err = parts.NextPart(); {
	case err == io.EOF: //nolint:errorlint // A truncated body wraps the value.
		return nil, nil //nolint:nilnil // as above
	case err != nil:
		return nil, problem.New(http.StatusBadRequest, "read the part after %q: %.300v", api.PartSpec, err)
	case part.FormName() != api.PartBundle && part.FormName() != api.PartPackage:
		return nil, problem.New(http.StatusBadRequest, "expected part %q or %q, got %.80q", api.PartBundle, api.PartPackage, part.FormName())
	}
	return part, nil
}

// uploadPart reports a failed read as the client's fault.
type uploadPart struct {
	io.Reader
	name string
}

func (p uploadPart) Read(buffer []byte) (int, error) {
	byteCount, err := p.Reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Read returns the value itself
		err = problem.New(http.StatusBadRequest, "read part %q: %v", p.name, err)
	}
	return byteCount, err
}
