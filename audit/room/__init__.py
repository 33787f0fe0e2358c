"""The control room: clients that push, bypass, and watch and order through the console and SCADA."""
