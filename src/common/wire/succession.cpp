#include "wire/succession.h"

namespace harborline::wire {
namespace {

constexpr std::string_view kPurpose = "harborline succession 1";

Bytes text_of(const Succession& succession) {
  return encode(std::tie(succession.heir, succession.key, succession.predecessors));
}

}  // namespace

Signature sign(const SigningKey& authority, const Succession& succession) {
  return authority.sign(kPurpose, text_of(succession));
}

bool Succession::is_signed_by(const PublicKey& authority) const {
  return verify(authority, kPurpose, text_of(*this), signature);
}

bool Notice::is_genuine(const Certificate& own) const {
  return verify(authority, own) && succession.is_signed_by(authority);
}

Bytes datagram_of(const Notice& notice) { return encode(std::tie(Notice::kType, notice)); }

std::optional<Notice> parse_notice(ByteView datagram) {
  if (datagram.empty() || datagram.front() != Notice::kType) return std::nullopt;
  return decode<Notice>(datagram.subspan(1));
}

}  // namespace harborline::wire
