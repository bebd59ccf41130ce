#pragma once

// Local SOCK_SEQPACKET sockets. No function blocks.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

Result<FileDescriptor> open_watchdog_listener(const std::filesystem::path& runtime_directory);
Result<FileDescriptor> connect_to_watchdog(const std::filesystem::path& runtime_directory);

// Returns false if the socket is full or its peer is gone.
bool send_packet(int socket, std::string_view packet);
// Returns nullopt if no packet is queued, and an empty string once the peer is gone.
std::optional<std::string> receive_packet(int socket);
// Also takes the descriptor that is attached to the packet, if there is one.
std::optional<std::string> receive_packet(int socket, FileDescriptor& attachment);

}  // namespace qfence
