//go:build !race

package faketime

func confine() (release func()) { return func() {} }
