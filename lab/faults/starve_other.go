//go:build !linux

package faults

import "errors"

func (in *injector) starve(*fault) error { return errors.ErrUnsupported }
