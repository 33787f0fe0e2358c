"""What another program finds in a model. Each section has its load at one bus, so the grid can match it exactly."""

from dataclasses import dataclass


@dataclass
class Section:
    switch: str
    # kW and kvar.
    power: complex
    sent_pu: float
    voltage_pu: float
    limit_kva: float
    # How far above the grid's voltage the regulators on its path may stop.
    band_pu: float = 0.0


@dataclass
class Truth:
    """The live sections, and the open switches between them that a controller may close."""

    sections: dict[str, Section]
    ties: set[str]
    # What the import has to be told, besides the model.
    options: tuple[str, ...] = ()
