#include "link/framing.h"

#include <utility>

#include "link/message_layout.h"

namespace harborline::link {
namespace {

using BatchSize = std::uint32_t;

// A batch is sealed once it is this big. More saves a little CPU, and makes the reader wait for more.
constexpr std::size_t kFullBatchBytes = 32 << 10;
constexpr std::size_t kMaxBatchBytes = kMaxMessageBytes + 2 * kFullBatchBytes;
// A link's buffers start this small, since most links carry little.
constexpr std::size_t kLeastBufferBytes = 2 << 10;
// A buffer that outgrew this is given back after use. More saves allocations, and costs memory on each link.
constexpr std::size_t kKeptBufferBytes = 256 << 10;

}  // namespace

void Sealer::use_format(Format format) {
  if (std::exchange(format_, format) != format) seal_batch();
}

void Sealer::add(const Message& message) {
  Writer writer(buffer_);
  if (!open_batch_) {
    open_batch_ = buffer_.size();
    writer(BatchSize{}, raw(format_));
  }
  write_message(message, format_, writer);
  if (buffer_.size() - *open_batch_ >= kFullBatchBytes) seal_batch();
}

void Sealer::seal_batch() {
  if (!open_batch_) return;
  buffer_.resize(buffer_.size() + Cipher::kTagBytes);
  const auto batch = std::span(buffer_).subspan(*open_batch_ + sizeof(BatchSize));
  const auto size = static_cast<BatchSize>(batch.size());
  std::memcpy(&buffer_[*open_batch_], &size, sizeof size);
  cipher_.seal(batch);
  open_batch_.reset();
}

ByteView Sealer::unsent() {
  seal_batch();
  return ByteView(buffer_).subspan(sent_bytes_);
}

void Sealer::sent(std::size_t bytes) {
  sent_bytes_ += bytes;
  if (sent_bytes_ < backlog_bytes()) return;
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(sent_bytes_));
  sent_bytes_ = 0;
  if (buffer_.empty() && buffer_.capacity() > 2 * kKeptBufferBytes) buffer_ = Bytes{};
}

Opener::Opener(const SessionKey& key) : cipher_(key), buffer_(kLeastBufferBytes) {}

bool Opener::received(std::size_t bytes, const std::function<void(const Message&)>& deliver) {
  filled_bytes_ += bytes;
  const bool ran_out_of_space = filled_bytes_ == buffer_.size();
  std::span<std::uint8_t> rest = std::span(buffer_).first(filled_bytes_);
  while (rest.size() >= sizeof(BatchSize)) {
    BatchSize size = 0;
    std::memcpy(&size, rest.data(), sizeof size);
    if (size > kMaxBatchBytes) return false;
    if (rest.size() < sizeof size + size) break;
    if (!open_batch(rest.subspan(sizeof size, size), deliver)) return false;
    rest = rest.subspan(sizeof size + size);
  }
  if (rest.size() < filled_bytes_) std::ranges::copy(rest, buffer_.begin());
  filled_bytes_ = rest.size();

  if (filled_bytes_ == buffer_.size() || (ran_out_of_space && buffer_.size() < kKeptBufferBytes)) {
    buffer_.resize(2 * buffer_.size());
  } else if (filled_bytes_ == 0 && buffer_.size() > kKeptBufferBytes) {
    buffer_ = Bytes(kKeptBufferBytes);
  }
  return true;
}

bool Opener::open_batch(std::span<std::uint8_t> sealed, const std::function<void(const Message&)>& deliver) {
  if (!cipher_.open(sealed)) return false;
  Reader reader(sealed.first(sealed.size() - Cipher::kTagBytes));
  Format format{};
  reader(format);
  if (!spoken_formats().has(format)) return false;
  while (!reader.rest().empty()) {
    const Message message = read_message(format, reader);
    if (reader.ok()) deliver(message);
  }
  return reader.ok();
}

}  // namespace harborline::link
