#include "blockd/nbd_session.h"

#include <utility>

namespace qfence::blockd {
namespace {

using nbd::append_integers;
using nbd::take_integer;

constexpr std::size_t kOutputLimitBytes = 1 << 20;
constexpr std::size_t kIdleCapacityBytes = 1 << 16;
constexpr std::uint32_t kMinimumBlockBytes = 1;
constexpr std::uint32_t kPreferredBlockBytes = 4096;
constexpr std::uint16_t kHandshakeFlags = nbd::kFlagFixedNewstyle | nbd::kFlagNoZeroes;

std::uint16_t get_transmission_flags(const nbd::ExportName& name) {
  return nbd::kTransmissionHasFlags | nbd::kTransmissionSendFlush | nbd::kTransmissionSendFua |
         (name.is_read_only ? nbd::kTransmissionReadOnly : 0);
}

std::uint32_t get_max_option_bytes(std::uint32_t option) {
  if (option == nbd::kOptionSlots) {
    return nbd::kMaxSlotOptionBytes;
  }
  return option == nbd::kOptionLabel ? nbd::kMaxLabelOptionBytes : nbd::kMaxOptionBytes;
}

// Returns the export name in the data of NBD_OPT_GO or NBD_OPT_INFO, if the lengths are consistent.
std::optional<std::string_view> decode_export_selection(std::string_view data) {
  if (data.size() < sizeof(std::uint32_t) + sizeof(std::uint16_t)) {
    return std::nullopt;
  }
  const auto name_length = take_integer<std::uint32_t>(data);
  if (name_length > data.size() - sizeof(std::uint16_t)) {
    return std::nullopt;
  }
  const std::string_view name = data.substr(0, name_length);
  data.remove_prefix(name_length);
  const auto request_count = take_integer<std::uint16_t>(data);
  return data.size() == request_count * sizeof(std::uint16_t) ? std::optional(name) : std::nullopt;
}

}  // namespace

NbdSession::NbdSession(ExportBackend& backend, bool requires_tls, std::function<void()> on_progress,
                       RateLimiter* limiter)
    : backend_(backend),
      requires_tls_(requires_tls),
      on_progress_(std::move(on_progress)),
      output_(nbd::kGreetingMagic) {
  append_integers(output_, kHandshakeFlags);
  if (limiter != nullptr) {
    gate_.emplace(*limiter, on_progress_);
  }
}

bool NbdSession::process_input() {
  const bool was_tls_started = is_tls_started_;
  std::string_view input = input_;
  is_processing_ = true;
  while (phase_ != Phase::kClosed && !is_waiting_ && output_.size() < kOutputLimitBytes) {
    const std::size_t byte_count = phase_ == Phase::kTransmission ? handle_request(input)
                                   : phase_ == Phase::kOptions    ? handle_option(input)
                                                                  : handle_client_flags(input);
    if (byte_count == 0) {
      break;
    }
    input.remove_prefix(byte_count);
    // Plaintext sent behind NBD_OPT_STARTTLS must not be executed as if it were authenticated.
    if (is_tls_started_ != was_tls_started && !input.empty()) {
      phase_ = Phase::kClosed;
    }
  }
  is_processing_ = false;
  input_.erase(0, input_.size() - input.size());
  if (input_.empty() && input_.capacity() > kIdleCapacityBytes) {
    input_.shrink_to_fit();
  }
  return output_.size() < kOutputLimitBytes;
}

std::string NbdSession::take_output() { return std::exchange(output_, {}); }

std::size_t NbdSession::handle_client_flags(std::string_view input) {
  if (input.size() < sizeof(std::uint32_t)) {
    return 0;
  }
  const auto flags = take_integer<std::uint32_t>(input);
  omits_padding_ = (flags & nbd::kFlagNoZeroes) != 0;
  phase_ = (flags | kHandshakeFlags) == kHandshakeFlags ? Phase::kOptions : Phase::kClosed;
  return sizeof(flags);
}

std::size_t NbdSession::handle_option(std::string_view input) {
  if (input.size() < nbd::kOptionHeaderBytes) {
    return 0;
  }
  const auto magic = take_integer<std::uint64_t>(input);
  const auto option = take_integer<std::uint32_t>(input);
  const auto length = take_integer<std::uint32_t>(input);
  if (magic != nbd::kOptionMagic || length > get_max_option_bytes(option)) {
    phase_ = Phase::kClosed;
    return 0;
  }
  if (input.size() < length) {
    return 0;
  }
  execute_option(option, input.substr(0, length));
  return nbd::kOptionHeaderBytes + length;
}

std::size_t NbdSession::handle_request(std::string_view input) {
  if (input.size() < nbd::kRequestHeaderBytes) {
    return 0;
  }
  const nbd::Request request = nbd::decode_request(input);
  const std::size_t payload_length = request.type == nbd::kCommandWrite ? request.length : 0;
  if (request.magic != nbd::kRequestMagic || payload_length > nbd::kMaxPayloadBytes ||
      request.type == nbd::kCommandDisconnect) {
    phase_ = Phase::kClosed;
    return 0;
  }
  const std::size_t request_bytes = nbd::kRequestHeaderBytes + payload_length;
  if (input.size() < request_bytes || (gate_ && !gate_->admit_request(input, request_bytes))) {
    return 0;
  }
  if (const std::uint32_t error = validate_request(request); error != nbd::kSuccess) {
    append_reply(request.cookie, error);
  } else if (request.type == nbd::kCommandRead) {
    execute_read(request);
  } else if (request.type == nbd::kCommandWrite) {
    execute_write(request, input.substr(nbd::kRequestHeaderBytes, payload_length));
  } else {
    execute_flush(request.cookie);
  }
  return request_bytes;
}

void NbdSession::execute_option(std::uint32_t option, std::string_view data) {
  if (option == nbd::kOptionAbort) {
    append_option_reply(option, nbd::kReplyAck);
    phase_ = Phase::kClosed;
  } else if (option == nbd::kOptionStartTls) {
    start_tls(data);
  } else if (option == nbd::kOptionExportName) {
    open_by_export_name(data);
  } else if (requires_tls_ && !is_tls_started_) {
    // The other reply tells a client without a certificate that it can use ExportName::must_exist.
    append_option_reply(
        option,
        option == nbd::kOptionFindDisk ? nbd::kReplyErrorPolicy : nbd::kReplyErrorTlsRequired,
        "this server requires TLS");
  } else if (option == nbd::kOptionGo || option == nbd::kOptionInfo) {
    select_export(option, data);
  } else if (option == nbd::kOptionClaim && data.size() == sizeof(std::uint64_t)) {
    is_waiting_ = true;
    backend_.claim_service(take_integer<std::uint64_t>(data), [this] {
      append_option_reply(nbd::kOptionClaim, nbd::kReplyAck);
      finish_operation();
    });
  } else if (option == nbd::kOptionFindDisk && nbd::is_valid_identifier(data)) {
    append_option_reply(option, backend_.has_image(std::string(data))
                                    ? nbd::kReplyAck
                                    : nbd::kReplyErrorUnknownExport);
  } else if (option == nbd::kOptionSlots) {
    execute_slot_request(data);
  } else if (option == nbd::kOptionLabel) {
    exchange_label(data);
  } else if (option == nbd::kOptionList) {
    // The list is empty because clients construct export names.
    append_option_reply(option, data.empty() ? nbd::kReplyAck : nbd::kReplyErrorInvalid);
  } else {
    append_option_reply(option, nbd::kReplyErrorUnsupported);
  }
}

void NbdSession::execute_slot_request(std::string_view data) {
  const std::optional<nbd::SlotRequest> request = nbd::decode_slot_request(data);
  if (!request) {
    append_option_reply(nbd::kOptionSlots, nbd::kReplyErrorInvalid,
                        "the slot request has an invalid length, cluster id or operation");
    return;
  }
  is_waiting_ = true;
  backend_.execute_slot_request(*request, [this](const Result<SlotValues>& values) {
    append_option_reply(nbd::kOptionSlots, values ? nbd::kReplySlots : nbd::kReplyErrorPolicy,
                        values ? nbd::encode_slot_values(*values) : values.error().message);
    finish_operation();
  });
}

void NbdSession::exchange_label(std::string_view data) {
  const std::string disk(data.substr(0, data.find('/')));
  if (disk.size() == data.size() || !nbd::is_valid_identifier(disk) || !backend_.has_image(disk)) {
    append_option_reply(nbd::kOptionLabel, nbd::kReplyErrorUnknownExport);
    return;
  }
  is_waiting_ = true;
  backend_.exchange_label(
      disk, std::string(data.substr(disk.size() + 1)), [this](const Result<std::string>& label) {
        append_option_reply(nbd::kOptionLabel, label ? nbd::kReplyLabel : nbd::kReplyErrorPolicy,
                            label ? *label : label.error().message);
        finish_operation();
      });
}

void NbdSession::start_tls(std::string_view data) {
  if (!requires_tls_) {
    append_option_reply(nbd::kOptionStartTls, nbd::kReplyErrorPolicy,
                        "this server was started without --tls-directory");
  } else if (is_tls_started_ || !data.empty()) {
    append_option_reply(nbd::kOptionStartTls, nbd::kReplyErrorInvalid);
  } else {
    append_option_reply(nbd::kOptionStartTls, nbd::kReplyAck);
    is_tls_started_ = true;
  }
}

// NBD_OPT_EXPORT_NAME has no error reply, so every failure closes the connection.
void NbdSession::open_by_export_name(std::string_view data) {
  const std::optional<nbd::ExportName> name = nbd::parse_export_name(data);
  if (!name || (requires_tls_ && !is_tls_started_)) {
    phase_ = Phase::kClosed;
    return;
  }
  transmission_flags_ = get_transmission_flags(*name);
  is_waiting_ = true;
  backend_.open_export(*name, [this](const Result<std::uint64_t>& export_size) {
    phase_ = export_size ? Phase::kTransmission : Phase::kClosed;
    if (export_size) {
      export_size_ = *export_size;
      append_integers(output_, export_size_, transmission_flags_);
      output_.append(omits_padding_ ? 0 : nbd::kExportPaddingBytes, '\0');
    }
    finish_operation();
  });
}

void NbdSession::select_export(std::uint32_t option, std::string_view data) {
  const std::optional<std::string_view> text = decode_export_selection(data);
  if (!text) {
    append_option_reply(option, nbd::kReplyErrorInvalid, "the option's lengths are inconsistent");
    return;
  }
  const std::optional<nbd::ExportName> name = nbd::parse_export_name(*text);
  if (!name) {
    append_option_reply(
        option, nbd::kReplyErrorUnknownExport,
        "expected the export name DISK/epoch=N/host=HOST[/instance=ID][/standby=1][/readonly=1]");
    return;
  }
  transmission_flags_ = get_transmission_flags(*name);
  if (option == nbd::kOptionInfo) {
    finish_selection(option, backend_.query_export(*name));
  } else {
    is_waiting_ = true;
    backend_.open_export(*name, [this](const Result<std::uint64_t>& export_size) {
      finish_selection(nbd::kOptionGo, export_size);
      finish_operation();
    });
  }
}

void NbdSession::finish_selection(std::uint32_t option, const Result<std::uint64_t>& export_size) {
  if (!export_size) {
    append_option_reply(option, nbd::kReplyErrorPolicy, export_size.error().message);
    return;
  }
  std::string export_info;
  append_integers(export_info, nbd::kInfoExport, *export_size, transmission_flags_);
  append_option_reply(option, nbd::kReplyInfo, export_info);
  std::string block_info;
  append_integers(block_info, nbd::kInfoBlockSize, kMinimumBlockBytes, kPreferredBlockBytes,
                  nbd::kMaxPayloadBytes);
  append_option_reply(option, nbd::kReplyInfo, block_info);
  append_option_reply(option, nbd::kReplyAck);
  if (option == nbd::kOptionGo) {
    export_size_ = *export_size;
    phase_ = Phase::kTransmission;
  }
}

void NbdSession::append_option_reply(std::uint32_t option, std::uint32_t type,
                                     std::string_view data) {
  append_integers(output_, nbd::kOptionReplyMagic, option, type,
                  static_cast<std::uint32_t>(data.size()));
  output_ += data;
}

std::uint32_t NbdSession::validate_request(const nbd::Request& request) const {
  if ((request.flags | nbd::kCommandFlagFua) != nbd::kCommandFlagFua) {
    return nbd::kErrorInvalid;
  }
  const bool is_in_range =
      request.offset <= export_size_ && request.length <= export_size_ - request.offset;
  switch (request.type) {
    case nbd::kCommandRead:
      return is_in_range && request.length <= nbd::kMaxPayloadBytes ? nbd::kSuccess
                                                                    : nbd::kErrorInvalid;
    case nbd::kCommandWrite:
      return is_in_range ? nbd::kSuccess : nbd::kErrorNoSpace;
    case nbd::kCommandFlush:
      return nbd::kSuccess;
    default:
      return nbd::kErrorInvalid;
  }
}

void NbdSession::execute_read(const nbd::Request& request) {
  is_waiting_ = true;
  const auto finish_read = [this, cookie = request.cookie](std::uint32_t error,
                                                           std::string_view data) {
    append_reply(cookie, error);
    if (error == nbd::kSuccess) {
      output_ += data;
    }
    finish_operation();
  };
  backend_.read_range(request.offset, request.length, finish_read);
}

void NbdSession::execute_write(const nbd::Request& request, std::string_view data) {
  is_waiting_ = true;
  backend_.write_range(request.offset, data, [this, request](std::uint32_t error) {
    if (error == nbd::kSuccess && (request.flags & nbd::kCommandFlagFua) != 0) {
      execute_flush(request.cookie);
      return;
    }
    append_reply(request.cookie, error);
    finish_operation();
  });
}

void NbdSession::execute_flush(std::uint64_t cookie) {
  is_waiting_ = true;
  backend_.flush_data([this, cookie](std::uint32_t error) {
    append_reply(cookie, error);
    finish_operation();
  });
}

void NbdSession::append_reply(std::uint64_t cookie, std::uint32_t error) {
  append_integers(output_, nbd::kSimpleReplyMagic, error, cookie);
}

void NbdSession::finish_operation() {
  is_waiting_ = false;
  if (!is_processing_) {
    on_progress_();
  }
}

}  // namespace qfence::blockd
