; A guest that writes a record to its disk about four times a second; see records.py for the layout.
; The records form a ring. A new instance continues after the highest sequence number that it finds
; there, so a lost write shows as a repeated number.
bits 16
org 0x7c00

RING_SECTOR   equ 8
RING_LENGTH   equ 64
RING_SEGMENT  equ 0x1000
RECORD        equ 0x8000
INSTANCE      equ RECORD + 24
SEQUENCE      equ RECORD + 32
ERROR_COUNT   equ RECORD + 36
FAILED_READ_FLAG equ 1 << 31

    xor ax, ax
    mov ds, ax
    mov es, ax
    mov ss, ax
    mov sp, 0x7000
    sti
    cld
    mov di, RECORD
    mov cx, 256
    rep stosw
    ; The magic number is assembled here, so that this sector does not look like a record.
    mov dword [RECORD], 'QFWR'
    mov dword [RECORD + 4], 'ITE!'
    mov si, name
    mov di, RECORD + 8
    mov cx, 16
    rep movsb
    rdtsc
    mov [INSTANCE], eax
    mov [INSTANCE + 4], edx

read_ring:
    mov word [read_packet + 2], RING_LENGTH
    mov si, read_packet
    mov ah, 0x42
    mov dl, 0x80
    int 0x13
    jc retry_read
    push RING_SEGMENT
    pop fs
    mov bx, SEQUENCE - RECORD
    mov cx, RING_LENGTH
find_highest_sequence:
    mov eax, [fs:bx]
    cmp eax, [SEQUENCE]
    jbe .next
    mov [SEQUENCE], eax
.next:
    add bx, 512
    loop find_highest_sequence

write_record:
    inc dword [SEQUENCE]
    mov ax, [SEQUENCE]
    and ax, RING_LENGTH - 1
    add ax, RING_SECTOR
    mov [write_packet + 8], ax
    mov word [write_packet + 2], 1
    mov si, write_packet
    mov ax, 0x4300
    mov dl, 0x80
    int 0x13
    adc dword [ERROR_COUNT], 0
%ifndef IS_BUSY
    mov cx, 5
.wait_for_tick:
    hlt
    loop .wait_for_tick
%endif
    jmp write_record

retry_read:
    or dword [ERROR_COUNT], FAILED_READ_FLAG
    hlt
    jmp read_ring

read_packet:
    dw 16, RING_LENGTH, 0, RING_SEGMENT
    dq RING_SECTOR
write_packet:
    dw 16, 1, RECORD, 0
    dq 0

times 400 - ($ - $$) db 0
name: times 16 db 0
times 510 - ($ - $$) db 0
    dw 0xaa55
