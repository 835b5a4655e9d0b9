package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Manage tokens that are limited to functions and scopes"}
	command.AddCommand(newTokenCreateCommand(), newJoinTokenCommand(), &cobra.Command{
		Use:   "list",
		Short: "List the scoped tokens, without their secrets",
		RunE:  withOutput(func(ctx context.Context, c *client.Client, _ []string) ([]api.Token, error) { return c.ListTokens(ctx) }, writeTokens),
	}, &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token on every gateway",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return errors.New("ID must be a number that `burst token list` shows")
			}
			return c.RevokeToken(ctx, id)
		}),
	})
	return command
}

func newJoinTokenCommand() *cobra.Command {
	var validity time.Duration
	command := &cobra.Command{
		Use:   "join",
		Short: "Print a token with which new nodes get their certificates",
		Long: `Print a token with which new nodes get their certificates.

Set it as BURST_JOIN_TOKEN, beside BURST_ENDPOINT, on any number of nodes. Until it expires it gives
full access to the cluster, and it cannot be revoked.`,
		RunE: withOutput(func(ctx context.Context, c *client.Client, _ []string) (api.JoinToken, error) {
			return c.CreateJoinToken(ctx, validity)
		}, func(w io.Writer, token api.JoinToken) { fmt.Fprintln(w, token.Secret) }),
	}
	command.Flags().DurationVar(&validity, "validity", time.Hour, "lifetime of the token")
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var spec api.TokenSpec
	command := &cobra.Command{
		Use:     "create --function NAME --scope SCOPE",
		Short:   "Create a token and print it, which happens only once",
		Example: "  burst token create --function checkout --scope invoke",
		RunE: withOutput(func(ctx context.Context, c *client.Client, _ []string) (api.Token, error) {
			return c.CreateToken(ctx, spec)
		}, writeSecret),
	}
	command.Flags().StringSliceVar(&spec.Functions, "function", nil, "`NAME` of a function that the token is valid for (repeatable)")
	command.Flags().StringSliceVar(&spec.Scopes, "scope", nil, "`SCOPE`: invoke, logs or deploy (repeatable)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("function"), command.MarkFlagRequired("scope"),
		command.RegisterFlagCompletionFunc("function", completeFunctionName),
		command.RegisterFlagCompletionFunc("scope", cobra.FixedCompletions([]string{api.ScopeInvoke, api.ScopeLogs, api.ScopeDeploy}, cobra.ShellCompDirectiveNoFileComp))))
	return command
}

func writeSecret(w io.Writer, token api.Token) {
	printNotice("Created token %d. It cannot be shown again.", token.ID)
	fmt.Fprintln(w, token.Secret)
}

func writeTokens(w io.Writer, tokens []api.Token) {
	fmt.Fprintln(w, "ID\tFUNCTIONS\tSCOPES\tCREATED")
	for _, token := range tokens {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", token.ID, strings.Join(token.Functions, ","), strings.Join(token.Scopes, ","), token.CreatedAt.Format(time.RFC3339))
	}
}
