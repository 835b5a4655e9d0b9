// Package dashboard serves a page that shows a cluster's activity live.
//
// The files hold no data and are public. The page asks for the administrator's token and polls
// /v1/overview with it. It keeps the history itself, so a gateway stays stateless and does no work
// while nobody is watching.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where a gateway serves the page.
const Path = "/dashboard/"

//go:embed assets
var embedded embed.FS

// Mount adds the page's routes to mux.
func Mount(mux *http.ServeMux) {
	assets, _ := fs.Sub(embedded, "assets") // fails only for an invalid name
	files := http.StripPrefix(Path, http.FileServerFS(assets))
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		files.ServeHTTP(w, r)
	})
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
}
