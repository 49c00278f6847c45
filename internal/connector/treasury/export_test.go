package treasury

import "context"

const MaxAnswer, MaxValues = maxAnswer, maxValues

func (k *Keeper) Sweep(ctx context.Context, ledger string) error { return k.sweep(ctx, ledger) }
