#include "libvirt/proxy/qmp_socket.h"

#include <cerrno>

#include "base/os/descriptor_passing.h"

namespace qfence {

pollfd QmpSocket::get_poll_request() const {
  return {socket_.get(), static_cast<short>(unsent_lines_.empty() ? POLLIN : POLLIN | POLLOUT), 0};
}

std::vector<QmpLine> QmpSocket::receive_lines() {
  constexpr std::size_t kReadBytes = 8192;
  std::string data(kReadBytes, '\0');
  FileDescriptor attachment;
  const ssize_t byte_count = DescriptorMessage(data).receive_bytes(socket_.get(), attachment);
  if (byte_count <= 0) {
    if (byte_count == 0 || errno != EAGAIN) {
      *this = {};
    }
    return {};
  }
  if (attachment.is_open()) {
    partial_line_.descriptor = std::make_shared<FileDescriptor>(std::move(attachment));
  }
  std::vector<QmpLine> lines;
  std::string_view rest(data.data(), byte_count);
  for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos;) {
    partial_line_.text += rest.substr(0, end);
    if (partial_line_.text.ends_with('\r')) {
      partial_line_.text.pop_back();
    }
    lines.push_back(std::exchange(partial_line_, {}));
    rest.remove_prefix(end + 1);
  }
  partial_line_.text += rest;
  return lines;
}

void QmpSocket::send_lines(std::vector<QmpLine> lines) {
  for (QmpLine& line : lines) {
    unsent_lines_.push_back({std::move(line.text) + "\r\n", std::move(line.descriptor)});
  }
  while (!unsent_lines_.empty()) {
    auto& [text, descriptor] = unsent_lines_.front();
    const ssize_t byte_count =
        descriptor ? DescriptorMessage(text).send_bytes(
                         socket_.get(), static_cast<FileDescriptor*>(descriptor.get())->get())
                   : ::send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    if (byte_count < 0) {
      if (errno != EAGAIN) {
        unsent_lines_.clear();  // The next read reports the end of the connection.
      }
      return;
    }
    descriptor.reset();
    if (text.erase(0, byte_count).empty()) {
      unsent_lines_.pop_front();
    }
  }
}

}  // namespace qfence
