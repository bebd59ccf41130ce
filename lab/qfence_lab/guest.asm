; The boot sector of the lab's QEMU guest. At each timer tick (18 Hz) it writes a big-endian counter
; to sector 1. The counter is in memory, so it continues after a live migration but not a restart.
bits 16
org 0x7c00

    xor ax, ax
    mov ds, ax
    sti
write_next:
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

disk_address_packet:
    dw 16, 1, sector, 0
    dq 1
sector:
    dq 0

times 510 - ($ - $$) db 0
dw 0xaa55
