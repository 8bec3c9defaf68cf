#include "textflag.h"

// func lines(address, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

// func stack(below, above uintptr)
TEXT ·stack(SB), NOSPLIT, $0-16
	MOVQ    (TLS), CX
	MOVQ    SP, AX
	SUBQ    below+0(FP), AX
	CMPQ    AX, 0(CX)
	CMOVQCS 0(CX), AX
	MOVQ    SP, BX
	ADDQ    above+8(FP), BX
	CMPQ    BX, 8(CX)
	CMOVQHI 8(CX), BX
	ANDQ    $~63, AX

next:
	MOVL (AX), CX
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  next
	RET
