#include "textflag.h"

// func lines(address, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD bytes+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next:
	PRFM (R0), PLDL2KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func stack(below, above uintptr)
//
// This one only hints, and so needs no bounds.
TEXT ·stack(SB), NOSPLIT, $0-16
	MOVD RSP, R0
	MOVD above+8(FP), R1
	MOVD below+0(FP), R2
	ADD  R0, R1
	SUB  R2, R0

next:
	PRFM (R0), PLDL2KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET
