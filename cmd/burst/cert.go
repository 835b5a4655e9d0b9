package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/transport/pki"
)

func newCertCommand() *cobra.Command {
	var directory string
	var validity time.Duration
	var addsSigner bool
	issue := &cobra.Command{
		Use:   "issue NODE...",
		Short: "Issue or renew node certificates",
		Long: `Issue or renew node certificates.

The first use creates the cluster's certificate authority in DIR/authority; keep that off the nodes.
Copy DIR/nodes/NODE to each node's --cert-dir. A renewal includes the signer that DIR/nodes/NODE has.
After a renewal, send the node SIGHUP.`,
		RunE: func(_ *cobra.Command, names []string) error {
			return issueCertificates(directory, names, validity, addsSigner)
		},
	}
	issue.Flags().StringVar(&directory, "dir", "burst-certificates", "directory of the authority and the issued certificates")
	issue.Flags().DurationVar(&validity, "validity", pki.DefaultValidity, "lifetime of the certificates")
	issue.Flags().BoolVar(&addsSigner, "signer", false, "also let these gateways certify the nodes that bring a token of \"burst token join\"")
	command := &cobra.Command{Use: "cert", Short: "Manage the certificates of a cluster"}
	command.AddCommand(issue)
	return command
}

func issueCertificates(directory string, names []string, validity time.Duration, addsSigner bool) error {
	if validity <= 0 {
		return fmt.Errorf("--validity %s must be positive", validity)
	}
	for _, name := range names {
		if strings.Trim(name, ".") == "" || strings.ContainsAny(name, "/, ") {
			return fmt.Errorf("%q is not a node name; pass each name as its own argument", name)
		}
	}
	authority, err := pki.OpenAuthority(filepath.Join(directory, "authority"))
	if err != nil {
		return err
	}
	for _, name := range names {
		nodeDirectory := filepath.Join(directory, "nodes", name)
		if err = authority.Issue(nodeDirectory, name, validity); err == nil && (addsSigner || pki.HasSigner(nodeDirectory)) {
			err = authority.IssueSigner(nodeDirectory, name, validity)
		}
		if err != nil {
			return err
		}
		printNotice("Wrote %s", nodeDirectory)
	}
	return nil
}
