#pragma once

#include "wire/datagram.h"

namespace harborline::wire {

// Joins pieces into messages, in any order and with repeats, mending from spares what was lost.
class Reassembler {
 public:
  // A message, once this piece completes it, valid while the piece and `joined` are. Its further pieces give
  // nothing. Pieces from different `source`s never mix.
  std::optional<ByteView> add(std::uint64_t source, const Piece& piece, Bytes& joined);

 private:
  // More survives deeper reordering, and lets a sender pin more memory. The oldest gives way.
  static constexpr std::size_t kMaxPartialMessages = 3;
  // A spare that is overtaken by more messages than this gives its message again, as a resend does.
  static constexpr std::size_t kFinishedKept = 6;

  struct Name {
    std::uint64_t source = 0;
    std::uint32_t first_counter = 0;
    std::uint8_t count = 0;

    bool operator==(const Name&) const = default;
  };

  struct Partial {
    Name name;
    Bytes indices;  // In the order of arrival, as the next two are.
    std::vector<std::uint16_t> sizes;
    Bytes bytes;

    bool join(Bytes& joined) const;
  };

  Partial& partial_of(const Name& name);

  std::vector<Partial> partials_;
  std::array<Name, kFinishedKept> finished_{};
  std::size_t finished_count_ = 0;
};

}  // namespace harborline::wire
