#include "link/handshake.h"

#include <sodium.h>

#include "base/codec.h"

namespace harborline::link {
namespace {

struct Exchange {
  const wire::SecretKey& secret;
  const wire::PublicKey& peer;
};

// As the caller sees it.
std::optional<Agreement> derive(const std::array<Exchange, 3>& exchanges, const Hello& hello,
                                const wire::PublicKey& node, const wire::PublicKey& node_ephemeral,
                                Formats node_formats) {
  const Formats both{std::max(hello.formats.oldest, node_formats.oldest),
                     std::min(hello.formats.newest, node_formats.newest)};
  if (!both.has(both.oldest)) return std::nullopt;
  Bytes transcript = encode(std::tuple{hello, node, node_ephemeral, node_formats});
  for (const auto& [secret, peer] : exchanges) {
    std::array<std::uint8_t, crypto_scalarmult_BYTES> shared{};
    if (crypto_scalarmult(shared.data(), secret.bytes.data(), peer.data()) != 0) return std::nullopt;
    Writer{transcript}(shared);
  }
  SessionKey root{};
  crypto_generichash(root.data(), root.size(), transcript.data(), transcript.size(), nullptr, 0);

  Agreement agreement{.peer = node, .formats = both};
  std::uint64_t purpose = 0;
  for (auto* part :
       {&agreement.send_key, &agreement.receive_key, &agreement.own_proof, &agreement.peer_proof}) {
    crypto_kdf_derive_from_key(part->data(), part->size(), purpose++, "hbl-link", root.data());
  }
  return agreement;
}

}  // namespace

bool Agreement::is_proved_by(const Proof& proof) const {
  return crypto_verify_32(proof.data(), peer_proof.data()) == 0;
}

std::optional<Agreement> agree_as_caller(const wire::SecretKey& own, const wire::SecretKey& ephemeral,
                                         const Hello& hello, const wire::PublicKey& node,
                                         const wire::PublicKey& node_ephemeral, Formats node_formats) {
  return derive({{{ephemeral, node_ephemeral}, {ephemeral, node}, {own, node_ephemeral}}}, hello, node,
                node_ephemeral, node_formats);
}

std::optional<Agreement> agree_as_node(const wire::SecretKey& own, const wire::SecretKey& ephemeral,
                                       const Hello& hello) {
  const auto callers =
      derive({{{ephemeral, hello.ephemeral}, {own, hello.ephemeral}, {ephemeral, hello.caller}}}, hello,
             own.public_key(), ephemeral.public_key(), spoken_formats());
  if (!callers) return std::nullopt;
  return Agreement{callers->receive_key, callers->send_key, callers->peer_proof,
                   callers->own_proof,   hello.caller,      callers->formats};
}

}  // namespace harborline::link
