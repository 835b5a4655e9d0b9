#include "textflag.h"
#include "go_asm.h"

// The routines in this file never run in a Go process. Code copies them into
// the stub's page, so they are position-independent and use no stack.

#define SYS_write 1
#define SYS_rt_sigreturn 15
#define SYS_pause 34
#define SYS_futex 202
#define SYS_exit_group 231
#define SYS_getrandom 318
#define FUTEX_WAIT_PRIVATE 128
#define FUTEX_WAKE_PRIVATE 129
#define EIO 5
#define ENOSYS 38

// interpreter executes a linked list of instructions.
//
//	BX   the current instruction
//	R14  the descriptor that receives a failed instruction
//	R15  the seccomp cookie
TEXT interpreter<>(SB), NOSPLIT|NOFRAME, $0
	MOVL $const_ResidentAddress, BX

execute:
	MOVWLZX instruction_number(BX), AX
	MOVQ    (instruction_args+0)(BX), DI
	MOVQ    (instruction_args+8)(BX), SI
	MOVQ    (instruction_args+16)(BX), DX
	MOVQ    (instruction_args+24)(BX), R10
	MOVQ    (instruction_args+32)(BX), R8
	MOVQ    (instruction_args+40)(BX), R9
	CMPL    AX, $const_opNop
	JCC     special
	TESTW   $const_flagPrivileged, instruction_flags(BX)
	CMOVQNE R15, R9
	SYSCALL
	CMPQ    AX, $-4095
	JCC     failed
	TESTW   $const_flagExactResult, instruction_flags(BX)
	JZ      succeeded
	MOVBLZX (instruction_flags+1)(BX), CX
	CMPQ    AX, instruction_args(BX)(CX*8)
	JEQ     succeeded
	MOVQ    $-EIO, AX
	JMP     failed

succeeded:
	TESTQ   AX, AX
	JZ      zero
	MOVL    instruction_resultAddress(BX), CX
	TESTL   CX, CX
	JZ      next
	MOVL    AX, (CX)

next:
	MOVL instruction_next(BX), BX
	JMP  execute

zero:
	MOVL  instruction_nextIfZero(BX), CX
	TESTL CX, CX
	JZ    next
	MOVL  CX, BX
	JMP   execute

failed:
	TESTW $const_flagOptional, instruction_flags(BX)
	JNZ   next
	NEGL  AX
	MOVL  AX, instruction_resultAddress(BX)
	MOVQ  R14, DI
	MOVQ  BX, SI
	MOVL  $instruction__size, DX
	MOVL  $SYS_write, AX
	SYSCALL
	MOVL  $const_failureStatus, DI
	MOVL  $SYS_exit_group, AX
	SYSCALL

special:
	CMPL    AX, $const_opSetCookie
	CMOVQEQ DI, R15
	CMPL    AX, $const_opSetReportDescriptor
	CMOVQEQ DI, R14
	CMPL    AX, $const_opBarrier
	JEQ     barrier
	CMPL    AX, $const_opPark
	JEQ     park
	CMPL    AX, $const_opResume
	JNE     next
	MOVQ    DI, SP
	MOVL    $SYS_rt_sigreturn, AX
	SYSCALL

barrier:
	// DI points to the count of threads that have not arrived.
	XORL R15, R15
	LOCK
	DECL (DI)
	JZ   release

wait:
	MOVL  (DI), DX
	TESTL DX, DX
	JZ    next
	MOVL  $FUTEX_WAIT_PRIVATE, SI
	MOVL  $SYS_futex, AX
	SYSCALL
	JMP   wait

release:
	MOVL $FUTEX_WAKE_PRIVATE, SI
	MOVL $0x7fffffff, DX
	MOVL $SYS_futex, AX
	SYSCALL
	JMP  next

park:
	XORL R15, R15
	LOCK
	DECL (DI)
	JNZ  sleep
	MOVL $FUTEX_WAKE_PRIVATE, SI
	MOVL $0x7fffffff, DX
	MOVL $SYS_futex, AX
	SYSCALL

sleep:
	MOVL $SYS_pause, AX
	SYSCALL
	JMP  sleep
	QUAD $const_endMarker

// copyAndSyscall copies CX bytes from SI to DI, then makes a system call.
TEXT copyAndSyscall<>(SB), NOSPLIT|NOFRAME, $0
	REP
	MOVSB
	SYSCALL
	QUAD $const_endMarker

// getrandom stands in for the vDSO function, whose per-thread state has a
// layout that depends on the kernel. R8 is -1 in a query for that layout.
TEXT getrandom<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ $-ENOSYS, AX
	CMPQ R8, $-1
	JEQ  done
	MOVL $SYS_getrandom, AX
	SYSCALL

done:
	RET
	QUAD $const_endMarker

// func getRoutines() (interpreter, copyAndSyscall, getrandom *byte)
TEXT ·getRoutines(SB), NOSPLIT, $0-24
	LEAQ interpreter<>(SB), AX
	MOVQ AX, interpreter+0(FP)
	LEAQ copyAndSyscall<>(SB), AX
	MOVQ AX, copyAndSyscall+8(FP)
	LEAQ getrandom<>(SB), AX
	MOVQ AX, getrandom+16(FP)
	RET
