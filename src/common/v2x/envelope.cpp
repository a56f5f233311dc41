#include "v2x/envelope.h"

#include "base/contains.h"
#include "base/error.h"
#include "geonet/wave.h"
#include "v2x/awareness.h"
#include "v2x/orange.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {
namespace {

Envelope as_bare_sdsm(ByteView bytes, std::string doubt) {
  return {Syntax::kBareSdsm, sdsm::source_of(bytes, sdsm::Framing::kBare).value_or(0), bytes, {}, {},
          std::move(doubt)};
}

constexpr int kSyntaxLessFormat = raw(Syntax::kCam) - raw(Format::kCam);

Format awareness_format_of(Syntax syntax) { return static_cast<Format>(raw(syntax) - kSyntaxLessFormat); }

// A frame that does not end with the bytes may be the start of a bare SDSM, so it must bear itself out.
Envelope as_awareness(ByteView message, awareness::Label label) try {
  if (!label.is_all) awareness::decode(message);
  return {static_cast<Syntax>(raw(label.format) + kSyntaxLessFormat), label.station_id, message};
} catch (const Error& fault) {
  return as_bare_sdsm(message, fmt::format("as a BSM or a PSM, {}", fault.what()));
}

Envelope by_its_header(ByteView message) {
  if (const auto station = cpm::station_of(message)) return {Syntax::kCpm, *station, message};
  if (const auto source = sdsm::source_of(message, sdsm::Framing::kFramed))
    return {Syntax::kFramedSdsm, *source, message};
  if (const auto station = orange::station_of(message)) return {Syntax::kJson, *station, message};
  if (const auto label = awareness::label_of(message)) return as_awareness(message, *label);
  return as_bare_sdsm(message, "it is no CPM, SDSM or JSON, and no CAM, VAM, BSM or PSM");
}

// One bare SDSM in a hundred begins as a wrapper does, so what is within must bear that out.
Envelope within_wrapper(ByteView bytes, const geonet::Unwrapped& wrapper) {
  Envelope envelope = by_its_header(wrapper.message);
  envelope.has_unchecked_signature = wrapper.is_signed;
  if (envelope.syntax != Syntax::kBareSdsm) return envelope;
  if (sdsm::is_another_frame(wrapper.message)) return {Syntax::kOtherService};
  return wrapper.is_all ? envelope : as_bare_sdsm(bytes, envelope.doubt);
}

Envelope likeliest_reading(ByteView bytes) try {
  if (bytes.size() > kMaxMessageBytes) return as_bare_sdsm({}, "it is over 256 KiB");
  if (const auto wrapper = geonet::unwrap(bytes)) return within_wrapper(bytes, *wrapper);
  if (!geonet::looks_like_packet(bytes)) return by_its_header(bytes);
  geonet::Packet packet = geonet::open_packet(bytes);
  if (!contains(std::array{geonet::kCpmPort, geonet::kCamPort, geonet::kVamPort}, packet.port))
    return {Syntax::kOtherService};
  Envelope envelope = by_its_header(packet.message);
  envelope.fix = packet.fix;
  envelope.seal = std::move(packet.seal);
  return envelope;
} catch (const Error& fault) {
  return as_bare_sdsm(bytes, fault.what());
}

}  // namespace

bool is_syntax_of(Format format, Syntax syntax) {
  if (is_awareness(syntax)) return is_saes(format) == is_saes(awareness_format_of(syntax));
  if (is_awareness(format)) return false;
  if (format == Format::kSdsm) return syntax == Syntax::kFramedSdsm || syntax == Syntax::kBareSdsm;
  return syntax == (format == Format::kOrange ? Syntax::kJson : Syntax::kCpm);
}

geonet::Service service_of(Format format) {
  using enum geonet::Service;
  return std::array{kCpm, kCpm, kSdsm, kCpm, kCam, kVam, kBsm, kPsm}.at(raw(format));
}

geonet::Service service_of(Syntax syntax) {
  return is_awareness(syntax) ? service_of(awareness_format_of(syntax)) : geonet::Service::kCpm;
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
