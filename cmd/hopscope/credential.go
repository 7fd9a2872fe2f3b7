package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
)

type credentialCommands struct {
	Secret  credentialSecretCommand  `cmd:"" help:"Make a new cluster's secret."`
	Issue   credentialIssueCommand   `cmd:"" help:"Issue a narrower credential from the secret."`
	Token   credentialTokenCommand   `cmd:"" help:"Issue a token with which many agents enrol, and get credentials of their own."`
	List    credentialListCommand    `cmd:"" help:"Show who holds a credential."`
	Show    credentialShowCommand    `cmd:"" help:"Say whose a credential is, or print its token."`
	Revoke  credentialRevokeCommand  `cmd:"" help:"Make the cluster refuse a credential."`
	Revoked credentialRevokedCommand `cmd:"" help:"List the revoked credentials' ids."`
}

type credentialSecretCommand struct {
	File string `arg:"" help:"The file to create."`
}

func (c *credentialSecretCommand) Run(context.Context) error {
	return createPrivate(c.File, []byte(rand.Text()+rand.Text()+"\n"))
}

// createPrivate never overwrites: the old file may be a secret's only copy.
func createPrivate(path string, content []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close())
}

type credentialIssueCommand struct {
	SecretFile string    `required:"" placeholder:"FILE" help:"The cluster's secret."`
	Role       auth.Role `required:"" enum:"reader,agent,feed,admin,node" help:"One of reader, agent, feed, admin or node."`
	Name       string    `required:"" help:"Whose it is. For an agent, its --name; for a node, its host."`
	Site       string    `help:"For an agent, its --site. Without this, the credential keeps to the first site that it reports."`
	Days       uint16    `default:"730" help:"How long it is good for."`
	File       string    `arg:"" help:"The file to create."`
}

func (c *credentialIssueCommand) Run(context.Context) error {
	if err := checkClaims(c.Name, c.Site, c.Days); err != nil {
		return err
	}
	secret, err := auth.Load(c.SecretFile)
	if err != nil {
		return err
	}
	issued, err := secret.IssueAt(c.Role, c.Name, c.Site, time.Now().AddDate(0, 0, int(c.Days)))
	if err != nil {
		return err
	}
	return saveIssued(c.File, issued)
}

func checkClaims(name, site string, days uint16) error {
	if err := evidence.ValidateName("--name", name); err != nil {
		return err
	}
	if err := evidence.ValidateName("--site", site); err != nil && site != "" {
		return err
	}
	if days == 0 {
		return errors.New("--days must be 1 or more")
	}
	return nil
}

func saveIssued(path string, issued *auth.Credential) error {
	content, err := issued.Marshal()
	if err != nil {
		return err
	}
	if err := createPrivate(path, content); err != nil {
		return err
	}
	_, err = fmt.Printf("Issued a credential to %s. Keep the id: revoking takes it.\n%s", issued, expiryOf(issued))
	return err
}

func expiryOf(c *auth.Credential) string {
	if c.Expires.IsZero() {
		return "It never expires.\n"
	}
	return "It expires at " + c.Expires.Format(time.RFC3339) + ".\n"
}

type credentialShowCommand struct {
	Token     bool   `xor:"part" help:"Print the token, for curl, Prometheus or a browser."`
	Authority bool   `xor:"part" help:"Print the cluster's certificate, for a browser to trust."`
	File      string `arg:"" help:"A credential."`
}

func (c *credentialShowCommand) Run(context.Context) error {
	credential, err := auth.Load(c.File)
	switch {
	case err != nil:
	case credential == nil:
		err = errors.New("the file's name is empty")
	case c.Authority:
		_, err = os.Stdout.Write(credential.AuthorityPEM())
	case !c.Token:
		_, err = fmt.Printf("%s\n%s", credential, expiryOf(credential))
	case credential.Token() == "":
		err = errors.New("secrets and nodes have no token; issue a reader's credential")
	default:
		_, err = fmt.Println(credential.Token())
	}
	return err
}

type credentialRevokeCommand struct {
	clusterFlags
	Enrolled bool   `help:"For a token, also revoke every agent that enrolled with it."`
	ID       string `arg:"" help:"The id that issue, token, show or list printed."`
}

func (c *credentialRevokeCommand) Run(ctx context.Context) error {
	// The token goes first, so that nobody enrols after the list is read.
	if err := c.revoke(ctx, c.ID); err != nil || !c.Enrolled {
		return err
	}
	var holders []api.Holder
	err := c.revoke(ctx, auth.EnrolledBy(c.ID))
	if err == nil {
		err = c.get(ctx, api.PathCredentials, &holders)
	}
	if err != nil {
		return fmt.Errorf("the token is revoked, but not its agents: %w", err)
	}
	holders = slices.DeleteFunc(holders, func(h api.Holder) bool { return h.Token != c.ID || h.State == api.HolderRevoked })
	revoking, ctx := errgroup.WithContext(ctx)
	revoking.SetLimit(revokeAtOnce)
	for _, holder := range holders {
		revoking.Go(func() error { return c.revoke(ctx, holder.ID) })
	}
	if err := revoking.Wait(); err != nil {
		return fmt.Errorf("the token is revoked, but not all of its agents; repeat the command: %w", err)
	}
	_, err = fmt.Printf("Revoked the token. Agents revoked: %d.\n", len(holders))
	return err
}

// revokeAtOnce revocations share a sync of the log, so a fleet takes seconds.
const revokeAtOnce = 16

func (c *credentialRevokeCommand) revoke(ctx context.Context, id string) error {
	return c.command(ctx, http.MethodPut, api.PathRevocations+"/"+url.PathEscape(id), nil, nil)
}

type credentialRevokedCommand struct {
	clusterFlags
}

func (c *credentialRevokedCommand) Run(ctx context.Context) error {
	var ids []string
	err := c.get(ctx, api.PathRevocations, &ids)
	for _, id := range ids {
		fmt.Println(id)
	}
	return readFailure(err, false)
}
