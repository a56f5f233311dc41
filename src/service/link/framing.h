// A link's byte stream, with no I/O. Messages are gathered into batches, and each batch is sealed once:
//
//   batch    = size:u32  sealed(format:u8  message...)  tag
#pragma once

#include <functional>
#include <optional>

#include "base/format.h"
#include "base/ids.h"
#include "link/cipher.h"

namespace harborline::link {

// The largest are a region's whole copy, and all the flags of a lane's regions.
inline constexpr std::size_t kMaxMessageBytes = 1 << 30;

enum class MessageKind : std::uint8_t {
  kPayload,      // For a Host or an operator.
  kHaveCluster,  // These four are cluster_exchange.h's.
  kWantCluster,
  kCluster,
  kDismissal,
  kGoodbye,  // The sender's last message.
  kPart,     // The start of its region's next payload or piece of a cluster file.
  kLast = kPart,
};

// The other kinds are small, and must reach the peer before any message that follows them.
constexpr bool may_wait(MessageKind kind) {
  return kind == MessageKind::kPayload || kind == MessageKind::kCluster;
}

struct Message {
  MessageKind kind{};
  RegionId region = kNoRegion;
  ByteView body;
};

class Sealer {
 public:
  explicit Sealer(const SessionKey& key) : cipher_(key) {}

  // For the messages that are added from now on.
  void use_format(Format format);
  void add(const Message& message);
  // Seals what has been added, and returns all that is not yet sent.
  ByteView unsent();
  void sent(std::size_t bytes);
  std::size_t backlog_bytes() const { return buffer_.size() - sent_bytes_; }

 private:
  void seal_batch();

  Cipher cipher_;
  Format format_ = spoken_formats().oldest;
  Bytes buffer_;
  std::size_t sent_bytes_ = 0;
  std::optional<std::size_t> open_batch_;  // Where it starts in the buffer.
};

class Opener {
 public:
  explicit Opener(const SessionKey& key);

  // Where to put the next bytes of the stream. Never empty.
  std::span<std::uint8_t> space() { return std::span(buffer_).subspan(filled_bytes_); }
  // Delivers each message that the new bytes complete. False if the stream is forged or malformed.
  bool received(std::size_t bytes, const std::function<void(const Message&)>& deliver);

 private:
  bool open_batch(std::span<std::uint8_t> sealed, const std::function<void(const Message&)>& deliver);

  Cipher cipher_;
  Bytes buffer_;
  std::size_t filled_bytes_ = 0;
};

}  // namespace harborline::link
