; The boot sector of the lab's QEMU guest. At each timer tick (18 Hz) it writes a big-endian counter
; to sector 1. The counter is in memory, so it continues after a live migration but not a restart.
bits 16
org 0x7c00

    xor ax, ax
    mov ds, ax
    sti
%ifndef FILLED_MIB
%define FILLED_MIB 0
%endif
%if FILLED_MIB
    mov es, ax
fill_memory:
    call fill_block
    jnz fill_memory
%endif
write_next:
%if FILLED_MIB
    call fill_block
%endif
    mov eax, [sector + 4]
    bswap eax
    inc eax
    bswap eax
    mov [sector + 4], eax
    mov word [disk_address_packet + 2], 1   ; A failed write resets the sector count.
    mov si, disk_address_packet
    mov ax, 0x4300                          ; BIOS extended write
    mov dl, 0x80
    int 0x13
    hlt
    jmp write_next

%if FILLED_MIB
; Copies the BIOS to the next 64 KiB above the first MiB. Sets ZF after the last block.
fill_block:
    mov ax, [block]
    mov [descriptors + 28], al
    mov [descriptors + 31], ah
    mov cx, 0x8000
    mov si, descriptors
    mov ah, 0x87                            ; BIOS block move
    int 0x15
    inc word [block]
    cmp word [block], 16 * (FILLED_MIB - 1)
    jne .done
    mov word [block], 16
.done:
    ret

block:
    dw 16
descriptors:
    dq 0, 0, 0x0000930f0000ffff, 0x000093000000ffff, 0, 0
%endif

disk_address_packet:
    dw 16, 1, sector, 0
    dq 1
sector:
    dq 0

times 510 - ($ - $$) db 0
dw 0xaa55
