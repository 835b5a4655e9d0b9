// A net/http application behind one of two Lambda adapters.
package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"

	"github.com/akrylysov/algnhsa"
	"github.com/aws/aws-lambda-go/lambda"
	"github.com/awslabs/aws-lambda-go-api-proxy/httpadapter"
)

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /orders/{id}", func(w http.ResponseWriter, r *http.Request) {
		http.SetCookie(w, &http.Cookie{Name: "a", Value: "1", Path: "/"})
		http.SetCookie(w, &http.Cookie{Name: "b", Value: "2", Path: "/", HttpOnly: true})
		w.Header().Set("X-Order", r.PathValue("id"))
		w.WriteHeader(http.StatusCreated)
		json.NewEncoder(w).Encode(map[string]any{"seats": r.URL.Query()["seat"], "name": r.PostFormValue("name"), "cookie": r.Header.Get("Cookie")})
	})
	mux.HandleFunc("PUT /image", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "image/png")
		io.Copy(w, r.Body)
	})
	mux.HandleFunc("GET /old", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "new")
		w.WriteHeader(http.StatusSeeOther)
	})
	if os.Getenv("_HANDLER") == "algnhsa" {
		algnhsa.ListenAndServe(mux, &algnhsa.Options{BinaryContentTypes: []string{"image/png"}})
	}
	lambda.Start(httpadapter.NewV2(mux).ProxyWithContext)
}
