package row

import (
	"slices"
	"testing"

	"regionfast/internal/base"
)

// A scan that skips at every foreign key must find what a filter of all keys finds.
func TestAMemberSkipsOnlyWhatIsNotItsOwn(t *testing.T) {
	firstColumns := map[Shape][]string{
		IntegerKey: {"\x76\xfe\xff", "\x77\xff", "\x78", "\xef", "\xf0\xff", "\xf1\x01\xff", "\xf1\xff\xff"},
		StringKey:  {"\x10\x00\x01", "\x10\x00\xff\x00\x01", "\x10a\x00\x01", "\x10a\xff\x00\x01", "\x10\xff\x00\x01"},
		UUIDKey:    {"\x100123456789abcde\xff", "\x100123456789abcdf\x00", "\x10\xff123456789abcdef"},
	}
	tags := []string{"", "\xff\x12\x10", "\xff\x12\xf0\x01\xff", "\xff\x13\x10"}
	for shape, values := range firstColumns {
		var keys []base.Key
		owner := map[base.Key]string{}
		for i, value := range values {
			for j, tag := range tags {
				for _, rest := range []string{"", "\x02", "\xfd\xff\x12\x10"}[:(i+j)%4] {
					key := base.Key("ab" + value + tag + rest)
					keys = append(keys, key)
					owner[key] = tag
				}
			}
		}
		slices.Sort(keys)
		for _, reverse := range []bool{false, true} {
			for _, tag := range tags {
				member := TableFilter{Prefix: 2, Shape: shape, Tag: tag}
				span := base.Prefix("ab")
				for _, key := range keys {
					own := owner[key] == tag
					if member.Holds(key) != own || own && !span.Contains(key) {
						t.Fatalf("%+v, reverse %v: key %q of tag %q, with %v left", member, reverse, key, owner[key], span)
					}
					if own || !span.Contains(key) {
						continue
					}
					span = member.Skip(span, key, reverse)
					if span.Contains(key) {
						t.Fatalf("%+v, reverse %v: skipping %q leaves %v", member, reverse, key, span)
					}
				}
			}
			slices.Reverse(keys)
		}
	}
}
