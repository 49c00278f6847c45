package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
)

func windUpCommand(timeout *time.Duration) *cobra.Command {
	return &cobra.Command{
		Use: "wind-up COMMITTEE CONFIG", Short: "End a notary's committee for good, and decide its payments without its log", Args: cobra.ExactArgs(2),
		Long: `Freeze a notary's seat on a committee whose log is lost. Once the other members'
operators have done the same, they decide its payments from what their disks hold.

This cannot be undone, and on a committee that still works it uses up one of the
faults that it can survive. Follow "Wind up a committee" in the notary's guide.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			var committee protocol.CommitteeID
			if committee.UnmarshalText([]byte(args[0])) != nil {
				return &ExitError{2, errors.New(`give the committee's whole ID, as "relay admin status" shows it`)}
			}
			s := session{ctx: cmd.Context(), out: cmd.OutOrStdout(), timeout: *timeout}
			return s.administer(args[1], func(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
				return "wound up", windUp(ctx, endpoint, committee)
			})
		},
	}
}

func windUp(ctx context.Context, endpoint *admin.Client, committee protocol.CommitteeID) error {
	if err := endpoint.WindUp(ctx, committee); err != nil {
		return err
	}
	return until(ctx, func(ctx context.Context) error {
		status, err := endpoint.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Notary.Seats, func(s notary.SeatStatus) bool { return s.Committee == committee && s.WoundUp }) {
			err = errors.New("its disk does not have the order yet: give it again")
		}
		return err
	})
}
