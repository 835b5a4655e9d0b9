package bundle

import (
	"encoding/json"
	"errors"
)

const (
	// imageDirectory holds what burst adds to an image, whose runtimeDirectory may have AWS's runtime client and SDK.
	imageDirectory          = "/.burst"
	imageConfigFile         = imageDirectory + "/image.json"
	imageBootstrapDirectory = imageDirectory + "/runtime"
	maxImageConfigBytes     = 256 << 10
)

// ImageConfig is the part of an image's configuration that applies to a sandbox. It is stored in the root.
type ImageConfig struct {
	Env              []string `json:"env,omitempty"`
	Entrypoint       []string `json:"entrypoint,omitempty"`
	Cmd              []string `json:"cmd,omitempty"`
	WorkingDirectory string   `json:"working_directory,omitempty"`
}

// AddImageConfig follows the layers of an image.
func AddImageConfig(sink Sink, config ImageConfig) error {
	encoded, err := json.Marshal(config)
	files := tree{}
	if err := errors.Join(err, files.add(imageConfigFile, newContentEntry(encoded))); err != nil {
		return err
	}
	return files.addSection(sink, SectionRoot)
}
