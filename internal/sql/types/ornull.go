package types

// TextOrNull returns NULL for the empty string.
func TextOrNull(s string) Value {
	if s == "" {
		return Null
	}
	return NewString(s)
}

// IntOrNull returns NULL for zero.
func IntOrNull(n int64) Value {
	if n == 0 {
		return Null
	}
	return NewInt(n)
}
