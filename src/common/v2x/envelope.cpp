#include "v2x/envelope.h"

#include "base/error.h"
#include "v2x/orange.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {
namespace {

Envelope as_bare_sdsm(ByteView bytes, std::string doubt) {
  return {Syntax::kBareSdsm, sdsm::source_of(bytes, sdsm::Framing::kBare).value_or(0), bytes, {}, {},
          std::move(doubt)};
}

Envelope by_its_header(ByteView message) {
  if (const auto station = cpm::station_of(message)) return {Syntax::kCpm, *station, message};
  if (const auto source = sdsm::source_of(message, sdsm::Framing::kFramed))
    return {Syntax::kFramedSdsm, *source, message};
  if (const auto station = orange::station_of(message)) return {Syntax::kJson, *station, message};
  return as_bare_sdsm(message, "it is no CPM, SDSM or JSON");
}

Envelope likeliest_reading(ByteView bytes) try {
  if (bytes.size() > kMaxMessageBytes) return as_bare_sdsm({}, "it is over 256 KiB");
  if (!geonet::looks_like_packet(bytes)) return by_its_header(bytes);
  geonet::Packet packet = geonet::open_packet(bytes);
  if (packet.port != geonet::kCpmPort) return {Syntax::kOtherService};
  Envelope envelope = by_its_header(packet.message);
  envelope.fix = packet.fix;
  envelope.seal = std::move(packet.seal);
  return envelope;
} catch (const Error& fault) {
  return as_bare_sdsm(bytes, fault.what());
}

}  // namespace

bool is_syntax_of(Format format, Syntax syntax) {
  if (format == Format::kSdsm) return syntax == Syntax::kFramedSdsm || syntax == Syntax::kBareSdsm;
  return syntax == (format == Format::kOrange ? Syntax::kJson : Syntax::kCpm);
}

Envelope open_envelope(ByteView bytes,
                       absl::FunctionRef<std::optional<KnownSender>(const Envelope&)> find_sender) {
  const auto fits_its_sender = [&](Envelope& reading) {
    const auto sender = find_sender(reading);
    if (sender) reading.sender = sender->index;
    return sender && is_syntax_of(sender->format, reading.syntax);
  };
  Envelope likeliest = likeliest_reading(bytes);
  if (likeliest.syntax != Syntax::kOtherService && fits_its_sender(likeliest)) return likeliest;
  if (likeliest.fix || likeliest.syntax == Syntax::kBareSdsm || likeliest.syntax == Syntax::kOtherService)
    return likeliest;
  Envelope bare = as_bare_sdsm(bytes, "it is enrolled as sdsm, and the message is of another format");
  return fits_its_sender(bare) ? bare : likeliest;
}

}  // namespace harborline::v2x
