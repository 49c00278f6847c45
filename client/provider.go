package client

import (
	"context"
	"io"
	"net/url"
	"strconv"
	"time"
)

// This file has the calls with which a provider runs its wallet.

// Float is the provider's own account on its ledger. Deposits come out of it, and withdrawals go into it.
const Float = "provider-float"

// An Action is what a provider does to some accounts.
type Action string

const (
	Open     Action = "open"   // It must be new, or this a repeat.
	Reopen   Action = "reopen" // Give a closed one to a new holder.
	Rename   Action = "rename" // Change its holder's name.
	Freeze   Action = "freeze" // It can still be paid, but can neither pay nor withdraw.
	Unfreeze Action = "unfreeze"
	Close    Action = "close" // It must be empty, and not frozen.
)

// TakesNames reports whether an action says who holds an account.
func (a Action) TakesNames() bool { return a == Open || a == Reopen || a == Rename }

// An AccountChange is one action on up to MaxBatch accounts.
type AccountChange struct {
	Action   Action   `json:"action"`
	Accounts []string `json:"accounts"`
	Reason   string   `json:"reason,omitempty"` // For the audit log. No customer sees it.
	// Names, with Open, Reopen or Rename, has the name of each account's holder. Only Rename needs them.
	Names []string `json:"names,omitempty"`
	// Key, with Close, names the closing. Each account is closed at most once under it, and a repeat
	// after a restore gives a pooled account the same next holder again.
	Key string `json:"key,omitempty"`
	// Lost, with Close, says that a restore has lost these closings, so a bank's core may have new holders.
	Lost bool `json:"lost,omitempty"`
}

// A ChangeResult names accounts by their places.
type ChangeResult struct {
	Refused map[int]*Error `json:"refused"`
	// Unchanged are those that an earlier call had left just as this one would.
	Unchanged []int `json:"unchanged,omitempty"`
	// PutBack, for a Close during the halt after a restore, has the payments that reconciling has put back on each account.
	// They are in the history of the holder who has left, though some may be the next one's.
	PutBack map[int][]Payment `json:"put_back,omitempty"`
}

// ChangeAccounts returns once the ledger has saved the changes.
func (c *Client) ChangeAccounts(ctx context.Context, change AccountChange) (ChangeResult, error) {
	return call[ChangeResult](ctx, c, "POST", "/accounts", change)
}

// A ListedAccount is an account as its ledger has it.
type ListedAccount struct {
	Account   string `json:"account"`
	Standing  string `json:"standing"` // active, frozen or closed.
	Available int64  `json:"available"`
	Held      int64  `json:"held"`
}

// An AccountPage is some of a wallet's accounts.
type AccountPage struct {
	Accounts []ListedAccount `json:"accounts"`
	Next     string          `json:"next,omitempty"` // Pass it to get the next page. Empty at the end.
}

// Accounts lists the accounts after one, or from the first if that is empty.
func (c *Client) Accounts(ctx context.Context, after string) (AccountPage, error) {
	return call[AccountPage](ctx, c, "GET", "/accounts?after="+url.QueryEscape(after), nil)
}

// Cash is a deposit or a withdrawal.
type Cash struct {
	Key       string `json:"key"` // An account's money moves at most once for each.
	Amount    int64  `json:"amount"`
	Reference string `json:"reference,omitempty"` // It is the memo in statements, events and webhooks.
	// PaidOut marks the repeat of a withdrawal whose cash left before a restore of the ledger. It is taken while all else is halted.
	PaidOut bool `json:"paid_out,omitempty"`
}

// Deposit moves money from the Float to an account.
func (c *Client) Deposit(ctx context.Context, account string, cash Cash) (Payment, error) {
	return c.cash(ctx, accountPath(account)+"/deposits", cash)
}

// Withdraw moves money from an account to the Float.
func (c *Client) Withdraw(ctx context.Context, account string, cash Cash) (Payment, error) {
	return c.cash(ctx, accountPath(account)+"/withdrawals", cash)
}

func (c *Client) cash(ctx context.Context, path string, cash Cash) (Payment, error) {
	if err := (&Order{Key: cash.Key, Memo: cash.Reference}).check(); err != nil {
		return Payment{}, err
	}
	return call[Payment](ctx, c, "POST", path, cash)
}

// A Period begins at a time or after a cursor, and ends before a time or at a cursor. What is zero sets no bound.
type Period struct {
	From, Until    time.Time
	After, Through uint64
}

// Export writes, as CSV, each account's opening and closing balance, and every entry between
// them. Its last line has the totals and the closing cursor. After an error, what was written is incomplete.
func (c *Client) Export(ctx context.Context, p Period, to io.Writer) error {
	return c.download(ctx, "/export", url.Values{
		"from": {p.From.Format(time.RFC3339Nano)}, "until": {p.Until.Format(time.RFC3339Nano)},
		"after": {strconv.FormatUint(p.After, 10)}, "through": {strconv.FormatUint(p.Through, 10)},
	}, to)
}

// A Scope is something that a named token may do.
type Scope string

const (
	MayRead    Scope = "read"    // Balances, history, events, lists and exports.
	MayPay     Scope = "pay"     // Quote, send, and follow a payment by its key.
	MayReceive Scope = "receive" // List and answer offers, and choose automatic acceptance.
	// The rest are only for tokens that act for all accounts.
	MayOpen   Scope = "accounts" // Open and close them.
	MayFreeze Scope = "freeze"   // Freeze and unfreeze them.
	MayCash   Scope = "cash"     // Deposit and withdraw.
	MayAudit  Scope = "audit"    // Read the audit log, and payments' party data.
	MayComply Scope = "comply"   // Set the lists of counterparties, and senders' verified data.
)

// A TokenRequest asks for a named token.
type TokenRequest struct {
	Name    string    `json:"name"`
	Scopes  []Scope   `json:"scopes"`
	Account string    `json:"account,omitempty"` // The one that it acts for. All if empty.
	Expires time.Time `json:"expires,omitzero"`  // In 90 days if empty.
}

// A NamedToken is one that has been issued.
type NamedToken struct {
	TokenRequest
	// State is active or expired, or suspended once the ledger has been restored or the provider's token has changed.
	State  string `json:"state"`
	Secret string `json:"secret,omitempty"` // What its holder sends. It is shown only when it is issued.
}

// IssueToken needs the provider's own token, as do Tokens and RevokeToken. If its answer is lost, revoke the name and ask again.
func (c *Client) IssueToken(ctx context.Context, r TokenRequest) (NamedToken, error) {
	return call[NamedToken](ctx, c, "POST", "/tokens", r)
}

// Tokens lists up to MaxBatch of those whose names come after one. It lists none only at the end.
func (c *Client) Tokens(ctx context.Context, after string) ([]NamedToken, error) {
	return call[[]NamedToken](ctx, c, "GET", "/tokens?after="+url.QueryEscape(after), nil)
}

// RevokeToken ends a named token for good. Its open calls and streams end within a second.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.tell(ctx, "DELETE", "/tokens/"+segment(name), nil)
}

// An AuditEntry is one thing that the provider or its staff did.
type AuditEntry struct {
	Cursor uint64    `json:"cursor"`
	Time   time.Time `json:"time"`
	By     string    `json:"by"` // A token's name, or "provider".
	// Action is an Action, or deposit, withdraw, issue-token, revoke-token, confirm, set-fee, set-list, set-travel-rule or identify.
	Action  string `json:"action"`
	Subject string `json:"subject"` // An account, a token's name, or what was confirmed.
	Amount  int64  `json:"amount,omitempty"`
	Key     string `json:"key,omitempty"`
	Text    string `json:"text,omitempty"` // The reason, the reference, or what a token may do.
}

// An AuditPage is some of the audit log, newest first.
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
	Before  uint64       `json:"before,omitempty"` // Pass it to get the next page. Zero at the end.
}

// Audit reads the log from before a cursor, or the latest if that is zero.
func (c *Client) Audit(ctx context.Context, before uint64) (AuditPage, error) {
	return call[AuditPage](ctx, c, "GET", "/audit?before="+strconv.FormatUint(before, 10), nil)
}
